# handover-1: a leader that was elected unhealthy kept its shard at its next verdict

- **Found by:** a review of the project's code (a model). Only the simulator has shown it; no release has it.
- **Symptom:** Two peers yielded to an unhealthy node. All recovered, and then that node stopped receiving large packets. It kept the shard, as in tmove-1, which lasts until a minute after the peers' yields.
- **Cause:** `hasBegunUnhealthy` lasted for the whole term, so a new verdict counted as the one from before the election.
- **Fix:** The leader clears it when its node is healthy.
- **Test:** `TestLeaderThatWasElectedUnhealthyHandsOverAtItsNextVerdict`, which fails without the fix.
- **Cost:** That of tmove-1, once per verdict: if the peer still cannot commit, writes stop for 2 s or more.
