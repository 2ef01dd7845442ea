# tnode-3: replays of inserts fill a returning node's disk (open)

- **Found by:** an independent tester of the fixes of storage and liveness (a model). The fix of [tgrp-1](bug-tgrp-1-replay-abandoned-for-a-larger-state.md) causes it, and so reopens [tlate-2](bug-tlate-2-finished-replays-fill-the-disk.md) for inserts.
- **Symptom:** A node with 96 shards, 15 MiB of state and 240 MiB of history missed 200 MiB of inserts, and returned with 150 MiB free. Its disk stayed full, and after a kill of another node 50 shards refused reads. 2 of 2 runs failed. Before that fix, 2 of 2 kept at least 90 MiB free and served all reads, although writes failed after the kill there too.
- **Cause:** A replay of inserts is never larger than the state, so it continues below the reserve. That compares only peak space: fetching the state also lets the node delete the replica's old history, and a replay frees nothing. Finished replays use up the reserve, and the states of the remaining shards then do not fit.
- **Fix:** None was built or tried: the bug was found shortly before the end of the work. The fix of tgrp-1 is kept, because the bug that it fixed also discarded history, and filled a disk on which the catch-up fitted. An untested idea is to abandon a replay also if the state fits in the free space and is much smaller than the replica's files.
- **Test:** `TestReplayOfInsertsLeavesTheDiskReserveToOtherShards`, an expected failure. It shows one replica's choice below the reserve, not the full disk. The failure disappears if the replay is compared with the replica's old state, as before tgrp-1.
- **Cost:** None.
