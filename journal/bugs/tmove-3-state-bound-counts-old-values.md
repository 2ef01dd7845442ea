# tmove-3: a returning replica keeps its replay although the state would fit

- **Found by:** an independent tester of the fixes of handovers, moves and disk space (a model).
- **Symptom:** A node with 60 MB in three versions missed 90 MB, and returned with 60 MiB free. It filled its disk and stayed behind, as before the fix of tnode-3. With five versions it catches up.
- **Cause:** The upper bound of thold-1 needs the size of the old keys, which a store does not record, so it counted their values too. It was the new state plus twice the old one.
- **Fix:** The replica sums the keys of the finished replay with a scan that omits the values. If the scan fails, it keeps the replay.
- **On real processes:** In one run by an independent tester (a model), every shard caught up, and a scan was exact after another node was killed. The disk still filled, and 47 of 64 shards stayed under-replicated; those that the tester saw were fetching their history.
- **Test:** `TestFinishedReplayIsDeletedForAStateBesideThreeOldVersions`. `TestStateNeverExceedsItsUpperBound` and the test of thold-1 check that the result is still an upper bound.
- **Cost:** One scan of the keys per snapshot, only below the disk reserve, after a replay that exceeds the old state, and if most of the old files are history. The bound remains high for small or compressible records, as thold-1 records.
