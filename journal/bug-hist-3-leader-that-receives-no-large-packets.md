# hist-3 (partly open): a node that received no large packets kept its leaderships

- **Found by:** an independent tester of the replication fixes (a model). Its report and script were not available for a rerun, so the fault was reconstructed on real processes.
- **Symptom:** With packets above 1,400 bytes to one of three nodes dropped, its two of six shards took no write of 3,000 bytes in 40 s.
- **Cause:** The writes never reached the leader, so it had no uncommitted entry to [yield](bug-replication-7-leader-without-replication.md) for. The health probes are small, and arrived.
- **Fix:** A leader adds the time for which its entries to a node wait for a retransmission to the link delay in its probes. The node becomes unhealthy and hands over. The same shards now resume after about 5 s.
- **Test:** `TestNodeThatCannotReceiveEntriesHandsItsLeadershipsOver`, which fails without the fix, and `TestBulkStatusTellsASlowLinkFromLostPackets`.
- **Cost:** Up to two more reads of `TCP_INFO` per tick for a bulk link with unacknowledged data. Only Linux reports retransmissions.
- **Still open:** The node takes the blame only if most of its peers are sending it large entries, because one report can also mean that the sender is at fault. With one shard, or where half of its peers only follow it, it keeps its leaderships. A fix needs large probes from followers to leaders, which was not tried.
  `TestNodeThatCannotReceiveEntriesFromHalfOfItsPeersHandsItsLeadershipsOver` is the expected failure.
