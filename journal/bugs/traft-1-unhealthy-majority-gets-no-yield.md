# traft-1: two unhealthy nodes handed their shards to a replica that could not commit

- **Found by:** an independent tester of the fixes of elections and handovers (a model). The fix of [tnode-4](tnode-4-two-nodes-that-receive-no-large-packets.md) caused it; no release has it.
- **Symptom:** Large packets from four nodes to the other two were dropped, and those two still reached each other. Up to 11 of 32 shards took no write for over 40 s.
- **Cause:** Both became unhealthy and handed over. The third replica counted an unhealthy follower as one that had stalled too, and so never yielded.
- **Fix:** Only a stall rules a candidate out. An unhealthy leader does not hand over to a peer that has yielded in the last minute; a draining one still does. With 6 and 4 nodes, the longest gap was then 6.8 s, in one run each.
- **Test:** `TestUnhealthyMajorityLeadsIfTheHealthyReplicaCannotCommit`.
- **Cost:** While the fault lasts, such a shard tries its third replica again once a minute, which stops its writes for at least 2 s.
