# tlang-6: faults at the start of the sink

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** With `standard_conforming_strings = off` on the role, no shard ever loaded. `--force` with an oversized `--prefix` deleted every row, and then exited with 2. With a prefix that the token may not read, it did so and exited with 8.
- **Cause:** The hash expression had the literal `'\x00'`. The table was claimed before `Follow` validated the prefixes, the group and the token.
- **Fix:** The expression uses `decode`, and the prefixes are validated first. With `--force`, the sink joins and leaves its group before the claim. A trial read would miss a forbidden or invalid group name.
- **Test:** `TestStringSettingsOfTheRoleAreIgnored`, `TestInvalidSelectionChangesNothing` and `TestRefusedSinkChangesNothing`.
- **Cost:** A forced start reassigns the shards of running sinks twice more. Without `--force`, a refused sink can still claim an empty table.
