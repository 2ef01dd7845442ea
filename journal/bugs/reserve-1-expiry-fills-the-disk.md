# reserve-1: the expiry of many shards filled the disk that it was to free

- **Found by:** `TestScenarioShorterRetentionFreesAFullDisk` with 64 shards, on an overloaded machine.
- **Symptom:** A node refused writes in time, with 81 of 512 MiB free. After the retention was shortened it ran out of space, and stayed full. Under CPU contention 2 of 4 runs ran out of space, and one of them failed.
- **Cause:** A node keeps space for one copy of its largest shard. But a store gave up its slot between writing its new base run and compacting the segments that this replaces, so when all stores were due together, all wrote their copies first. Those that then found no space for a merge compacted their values instead. That reserved nothing, and waited for space while it held the slots.
- **Fix:** A merge keeps its slot for the compaction that frees its segments. A compaction of values reserves space as a merge does, and without space runs only alone.
- **Tests:** `TestExpiryFreesItsSegmentsBeforeAnotherStoreGetsItsSlot`, `TestCompactionOfValuesWithoutSpaceRunsOnlyAlone`. Under the same contention 6 of 6 runs of the scenario passed, and no sample showed less than 56 MiB free.
- **Cost:** A store can wait for a merge and a compaction of another store, instead of one of them.
- **Wrong guess:** That a starved node measures its disk too late. Every node noticed within 8 MiB of its reserve of 24.
