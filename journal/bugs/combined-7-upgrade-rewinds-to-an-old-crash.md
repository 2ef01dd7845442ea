# combined-7: the upgrade from format 3 rewinds a group to an old crash (open)

- **Found by:** an independent tester of upgrades (a model).
- **Symptom:** A group that had stopped cleanly received 51 confirmed records again, or exited with 6 if that history had expired.
- **Cause:** The lease of a member that was killed earlier is never settled, and `group/migration.go` rewinds the cursors to the start of such a lease.
- **Fix:** None that keeps every copy exact; see below.
- **Test:** `TestMigrationKeepsTheCursorThatWasConfirmedLongAfterACrash` in `internal/consumer/group` expects the failure.

## Why the migration cannot tell

Member A has a lease at cursor R, and falls silent. Its successor confirms later batches. In one history A was killed. In the other it was cut off from the cluster, wrote a batch from R into the sink after its successor's, and was stopped for the upgrade.
Format 3 has the same unsettled lease in both. Only a diff from R repairs the sink of the second, and A can no longer ask for it, since clients of different releases do not mix.

| Option (not built) | Verdict |
|---|---|
| Rewind only for a lease that is open, or recent | It leaves an old value in the sink of the second history for good, to avoid repetitions that a group permits |
| Skip a lease whose end generation is that of its cursor | Safe, but it covers only a shard without a write around the crash, unlike the reported case. A logged migration must also replay as before |
| Fall back to the confirmed cursor once R has expired | The same silent old value, where the group now gets `resnapshot` |
