# replication-12: a transfer to a full disk filled its sources

- **Found by:** an independent tester of replication (a model).
- **Symptom:** While a rebuilt node waited for space, its peers deleted no expired file.
- **Cause:** The receiver kept its streams open while it waited, and a source is frozen until its stream ends.
- **Fix:** A node with no free space cancels its history streams within a second. A timeout at the source was rejected: a receiver is silent for as long as it computes the tree of a large shard, and needs the same frozen store afterwards. So does a node on which one file operation has lasted 10 s.
- **Test:** `TestReceiverWithAFullDiskReleasesItsSource`, `TestHungDiskBlocksTransfersUntilItAnswers`. With a receiver's filesystem frozen, one source still had 88 MiB for 8 MiB of live data after a minute; with the fix both had under 32 MiB within 23 s (one run each).
