# known-7: a restarted pipe missed deletes, and a truncated diff was imported

- **Found by:** an independent tester (a model).
- **Symptom:** A restarted `follow | import` kept a key that was deleted in between. A diff without its `done` line was imported with exit code 0.
- **Cause:** A snapshot has no deletes, and nothing compared it with the cluster. Nothing required the end of a diff.
- **Fix:** The first cursor line of a snapshot has the source's `shard_count`. The import reads the hashes of the cluster's keys in that shard and filter, and refuses if the input does not name them all: a file before any write, a pipe at the snapshot's end. A diff must end with `done`. Rejected: deleting those keys, which may be another writer's; refusing every cluster that is not empty, which forbids repeating an import.
- **Cost:** One scan of keys, and 9 bytes per existing key. Without the read right, `shard_count` or the prefixes themselves, the import prints a notice instead. Changes from another program need a last line `{"done":true}`.
- **Tests:** `TestImportRefusesASnapshotThatLacksAKeyOfTheCluster`, `TestImportRefusesADiffThatEndsBetweenPages`, `TestImportOfASnapshotAndItsChangesCanBeRepeated`.
