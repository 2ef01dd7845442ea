# feature-3: a lost metadata group was answered with the advice to restore a backup

- **Found by:** an independent tester of recovery, time and backups (a model).
- **Symptom:** With every shard intact and no metadata replica left, `cluster recover` exited with "restore a backup, or continue without the data". Following the first half would discard every write since the backup.
- **Cause:** The metadata group had the message of a shard, although every node has a copy of its state.
- **Fix:** Its message says that `--empty-lost-shards` loses only stored cursors and consumer reports.
- **Test:** `TestLostMetadataGroupNeedsNoBackup`.
