# tgrp-1: a returning replica abandoned a replay that fitted for a state that did not

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** A shard of 150 MiB grew by 260 MiB of inserts during an outage. The node returned with 305 MiB free, filled its disk, and stayed in `receiving a snapshot`.
- **Cause:** The fix of [tlate-2](tlate-2-finished-replays-fill-the-disk.md) compared the replay with the replica's old state, but the alternative writes the target's. It also counted fetched bytes, which include the pages that a shortened span fetches again.
- **Fix:** After each span, the applied keys and values are compared with the state that the replay has reached. A further write adds at least as much to the replay as to the state, so once the replay is larger, it is larger at the target too. The protocol is unchanged.
- **Test:** `TestScenarioReturningReplicaFinishesAReplayThatIsSmallerThanTheState`. Its first version failed in 1 of 19 runs with the fix. The probable cause, which 18 instrumented runs did not reproduce, was the merge of old segments: [tnode-6](tnode-6-replay-merges-linked-segments.md).
- **Cost:** A replay of inserts may end within the reserve, as before tlate-2, and those of many shards can fill the disk: [tnode-3](tnode-3-replays-of-inserts-fill-the-disk.md).
- **Limit:** A replay that finds no free byte still ends, whatever the size of the state, because later deletions may have made that small ([core-4](core-4-replay-fills-the-disk.md)). If neither transfer fits, the replica waits for space for the state.
