# field-8: a deleted shard directory ended the node

- **Found by:** an independent tester of deployments (a model).
- **Symptom:** The next flush failed with `ENOENT`, and the process exited.
- **Cause:** Every flush error except corruption was fatal.
- **Fix:** A missing directory damages that replica, in a flush and in an apply.
- **Test:** `TestFlushIntoADeletedDirectoryDamagesOnlyTheReplica`.
