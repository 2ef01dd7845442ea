# guards-15, connectors-10: A follow sent a message above 4 MiB

- **Found by:** independent testers of limits and of the connectors (a model).
- **Symptom:** A batch with a long filter and an update of 1 MiB had 4.9 MB, which a gRPC client refuses by default.
- **Cause, fix and cost:** Those of [guards-11](guards-11-cursors-repeat-the-filter.md): both cursors of a batch repeated the filter.
- **Test:** `TestFollowWithTheLongestFilterAndChangeFitsInAMessage`.
