# tnode-5: beside a slow follower, a leader that loses its large packets keeps its shards (open)

- **Found by:** an independent tester of the fixes of storage and liveness (a model).
- **Symptom:** One of three nodes took 180 ms per sync, and packets above 1,400 bytes from another were dropped. 12 of 24 shards took no write for 33 to 35 s of 35 s, in one run. So did 10 shards in one run without the change that caused [tnode-1](bug-tnode-1-slow-follower-blocks-a-handover.md). Without the slow node, writes resumed after 2 s.
- **Cause:** Not established on real processes. In the simulator, the slow follower has the longer log, and avoids leadership because it is unhealthy. `findIndependentSuccessor` skips it, and the healthy follower cannot get its vote, so the leader finds no successor.
- **Fix:** None was built or tried: the bug was found shortly before the end of the work.
- **Test:** `TestLeaderThatLosesEntriesYieldsBesideASlowFollower`, an expected failure in the simulator.
- **Cost:** None.
