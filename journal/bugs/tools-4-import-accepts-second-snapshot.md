# tools-4: import accepted a second snapshot

- **Found by:** an independent tester (a model).
- **Symptom:** Two outputs of `diff` without `--from`, or two snapshots of `follow` with the advised `--start-line`, left a deleted key in the copy with exit code 0.
- **Cause:** The check saw only lines with `shard`, which `diff` lacks, and none before `--start-line`.
- **Fix:** The cursor lines of `diff` have `previous_cursor`. The check sees every line, and requires the changes of a shard and filter to be consecutive. Its refusals advise no `--start-line`. A `shard` field in those lines was rejected, since `verify` would take each shard's snapshot for a replacement of a whole copy.
- **Cost:** Diffs over HTTP, and saved diffs of earlier releases, have no `previous_cursor`, so only their end is checked.
- **Tests:** `TestImportRefusesDiffsThatGiveAWrongCopy`, `TestStartLineDoesNotAdmitASecondSnapshot`.
