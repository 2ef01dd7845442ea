# tnode-6: tgrp-1 remains when a replay merges old segments (open)

- **Found by:** an independent tester of the fixes of storage and liveness (a model).
- **Symptom:** A replay of 248 MiB with 265 to 305 MiB free was abandoned, and the replica stayed in `receiving a snapshot`.
- **Cause:** The replay merges old segments that the replica's directory still links, which took 34 to 43 MiB. The test of tgrp-1 waits for those merges, and so excludes this case.
- **Fix:** None was built. A builder could leave linked files unmerged until it finishes.
- **Test:** `TestScenarioReturningReplicaFinishesAReplayOverUnmergedSegments`, an expected failure that depends on timing. It is that test without the wait, which failed in 1 of 3 of the finder's runs under load and in 1 of 19 earlier ones. Three attempts to make it deterministic did not show the bug.
- **Cost:** None.
