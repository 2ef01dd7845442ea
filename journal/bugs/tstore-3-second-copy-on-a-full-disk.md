# tstore-3: a sole replica that was upgraded on a full disk served no reads

- **Found by:** an independent tester of the storage and replication fixes (a model).
- **Symptom:** The shard did not open, and the log said that an idempotency run waited for space.
- **Cause:** A regression: opening a shard added the second copy to each run that lacked one.
- **Fix:** It adds none below twice the disk reserve.
- **Test:** `TestOpenAddsNoSecondCopyOnALowDisk`.
- **Cost:** Those runs have one copy, as in the released programs, until they are merged or expire, or the shard opens again.
