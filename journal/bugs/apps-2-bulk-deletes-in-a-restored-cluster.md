# apps-2: `del --prefix` deleted keys in the cluster that replaced its own

- **Found by:** an independent tester of the command line (a model). The fix of [client-10](client-10-first-call-after-restore.md) caused it; no release has it.
- **Symptom:** Up to 26,670 keys were missing from a restored cluster at the same addresses, and `undo` exited with 6.
- **Cause:** Queued asynchronous writes move to a replacing cluster, and only `import` was pinned to its own.
- **Fix:** `del --prefix`, `undo` and `backup restore` are pinned too.
- **Test:** `TestQueuedWritesOfAPrefixDeletionStayOutOfAReplacingCluster`, `TestRestoreStaysOutOfAReplacingCluster`.
- **Cost:** None.
