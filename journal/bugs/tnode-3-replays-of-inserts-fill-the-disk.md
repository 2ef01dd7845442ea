# tnode-3: replays of inserts fill a returning node's disk (partly open)

- **Found by:** an independent tester of the fixes of storage and liveness (a model). The fix of [tgrp-1](tgrp-1-replay-abandoned-for-a-larger-state.md) caused it, and so reopened [tlate-2](tlate-2-finished-replays-fill-the-disk.md) for inserts.
- **Symptom:** A node with 96 shards, 15 MiB of state and 240 MiB of history missed 200 MiB of inserts, and returned with 150 MiB free. Its disk stayed full, and after a kill of another node 50 shards refused reads. 2 of 2 runs failed. Before that fix, 2 of 2 kept at least 90 MiB free and served all reads, although writes failed after the kill there too.
- **Cause:** A replay of inserts is never larger than the state, so it continues below the reserve. That compares only peak space: fetching the state also lets the node delete the replica's old history, and a replay frees nothing. Finished replays use up the reserve, and the states of the remaining shards then do not fit.
- **Second cause:** Up to 16 states in transit waited for space that only the end of one of them could free.
- **Fix:** A finished replay that exceeds the replica's old state is abandoned below the reserve, as before tgrp-1, but only if most of the old files are history and the state fits in the replay's space plus the snapshot's share of the free space ([thold-1](thold-1-replay-deleted-for-a-larger-state.md) corrected that estimate). Deciding earlier would bring tgrp-1 back, since the size of the rest is unknown. A returning replica whose state meets a full disk deletes it, and fetches it again while the others wait, as repairs do.
- **Test:** `TestReplayOfInsertsLeavesTheDiskReserveToOtherShards`, `TestStatesThatFillTheDiskTogetherAreFetchedInTurn`, `TestScenarioReturningNodeReplacesItsHistoryWithMissedInserts`. With the finder's sizes, one run each: 85 of 96 snapshots and a full disk before, and all 96 with at least 97 MiB free after.
- **Cost:** Such a replica transfers its inserts twice, and has partial history until twice the reserve is free. A state that meets a full disk starts again, and the node's other returning replicas wait for it.
- **Remains:** Replays that are smaller than their old states keep their history ([core-4](core-4-replay-fills-the-disk.md)), as they did before tgrp-1, and can leave less space than one state. With 64 shards, 60 MiB of state in four versions, 50 MiB of missed inserts and 36 MiB free, 2 of 6 runs stayed behind. Without the turns, the only run did. `TestShortReplaysLeaveSpaceForAState` expects that choice.
- **Rejected:** Abandoning those replays whenever one state just fits. The replays that finish during its transfer would take its space, on a disk where all replays fitted.
