# tcli-6: two hung disks stop reads if a write arrives within 10 s

- **Found by:** an independent tester of the fixes of the client and the command line (a model). The last release has it too.
- **Symptom:** The shards that those nodes led lost their leaders.
- **Cause:** A leader discounts its own vote after a stall of 250 ms, and yields soon after. A peer withdraws its vote only after 1.5 s.
- **First attempt:** One limit of 250 ms on the age of the oldest write worked, but caused [tnode-1](tnode-1-slow-follower-blocks-a-handover.md) and was undone.
- **Fix:** Progress tells a hung disk from a slow one, and age does not. A node sets `flagSyncOverdue` while a write waits and its log has completed none for 250 ms. A slow disk clears the flag with each sync, and the handover starts then. With two of three filesystems frozen under load, 7 of 12 shards refused reads before, and none after, in two runs. In the case of tnode-1, writes resumed within 3.7 s.
- **Test:** `TestLeaderKeepsServingReadsIfNoQuorumCanStoreVotes/two_hung_disks`.
- **Cost:** A handover that needs a slow voter waits for up to one of its syncs. Two hung nodes of three now keep hearing each other, so neither is an outlier and both pass `/readyz`; `status --check` fails.
- **Still open:** A follower's node that has no write does not know that its disk hangs. Only a write can show it, so the leader would have to request one before each handover. `TestIdleGroupKeepsServingReadsBesideAnIdleHungDisk` expects that failure. A disk that hangs just before the vote is [ttiming-5](ttiming-5-disks-fill-during-a-handover.md).

**Resolution.** Each voter of the new quorum syncs its log for a probe before the transfer, so `flagSyncOverdue` is deleted. The test is an assertion, and `TestLeadershipStaysWithoutAQuorumOfWorkingDisks` covers whole clusters. See [the design record](../leadership.md).
