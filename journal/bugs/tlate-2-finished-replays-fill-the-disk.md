# tlate-2: the first snapshots of a returning node left no space for the others

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** That of [core-4](core-4-replay-fills-the-disk.md), with 16 shards: the disk was full, and replicas stayed in `receiving a snapshot`.
- **Cause:** A replay ended only when no byte was free. The space of each abandoned one let others finish, and their history stayed, until the states of the remaining shards did not fit. The copy of a peer's files, which holds history too, never ended.
- **Fix:** Below the disk reserve, a replay or a copy ends once it has fetched more than the size of the replica's own state. The replica then fetches the state alone. A short outage still costs a nearly full node no history. [tgrp-1](tgrp-1-replay-abandoned-for-a-larger-state.md) changed the comparison, which reopened this bug for inserts: [tnode-3](tnode-3-replays-of-inserts-fill-the-disk.md).
- **Test:** `TestScenarioReturningReplicaWithoutSpaceForItsMissedChangesFetchesTheState`. Before the fix, 1 of 3 runs failed with 16 shards, and 2 of 2 with 32.
- **Cost:** A replica whose missed changes would have fitted in the reserve now has partial history, until twice the reserve is free and its repair has ended.
- **Limit:** One state must still fit beside the replicas' old files. Replays keep their history until the reserve is reached, so a node ends below it if the remaining states exceed the files that they replace.
