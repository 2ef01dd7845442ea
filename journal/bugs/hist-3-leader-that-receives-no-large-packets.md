# hist-3: a node that received no large packets kept its leaderships

- **Found by:** an independent tester of the replication fixes (a model). Its report and script were not available for a rerun, so the fault was reconstructed on real processes.
- **Symptom:** With packets above 1,400 bytes to one of three nodes dropped, its two of six shards took no write of 3,000 bytes in 40 s.
- **Cause:** The writes never reached the leader, so it had no uncommitted entry to [yield](replication-7-leader-without-replication.md) for. The health probes are small, and arrived.
- **Fix:** A leader adds the time for which its entries to a node wait for a retransmission to the link delay in its probes. The node becomes unhealthy and hands over. The same shards now resume after about 5 s.
- **Test:** `TestNodeThatCannotReceiveEntriesHandsItsLeadershipsOver`, which fails without the fix, and `TestBulkStatusTellsASlowLinkFromLostPackets`.
- **Cost:** Up to two more reads of `TCP_INFO` per tick for a bulk link with unacknowledged data. Only Linux reports retransmissions.
- **Second fix:** The median over all peers included the node's followers, which send it no entries, and are half of its peers in a large cluster. From format version 3 a probe says that its delay is a stall, and stalls have their own median among the probers, of which there must be two. With 9 nodes and 9 shards, the node's shard took no write in 22 s before, and resumed in 4.5 s after, in one run each. Tests: `TestNodeThatCannotReceiveEntriesFromHalfOfItsPeersHandsItsLeadershipsOver`, `TestVerdictNeedsStallsFromMostProbersAndAtLeastTwo`.
- **Still open:** With one shard, or if too few leaders send the node large entries, nothing shows the fault. That needs large probes from followers to their leader, and between followers to rule out the sender. They were not built. They need connections of their own, since a lost probe blocks the small entries or heartbeats behind it.
  `TestOnlyLeaderThatCannotReceiveLargePacketsHandsItsLeadershipOver` is the expected failure.

**Resolution.** A leader exchanges a large packet with each voter every 4 s, and transfers its leadership if that fails with a quorum for 3 s. The test is an assertion, and `TestLeaderThatLosesLargePacketsTransfersItsLeadership` covers real processes. See [the design record](../leadership.md).
