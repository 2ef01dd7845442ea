# replication-1: two full disks stopped reads

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** the shards that two full nodes had led were without a leader until space was freed.
- **Cause:** a transfer checked only its target, but the election needs a quorum of durable votes.
- **Fix:** every transfer needs a quorum of live voters whose disks are neither exhausted nor hung. From format version 3 heartbeat replies carry that flag.
- **Test:** `TestLeaderKeepsServingReadsIfNoQuorumCanStoreVotes`.
- **Cost:** an exhausted leader waits for one round of heartbeats before it hands over. A disk that fills during an election can still block it.
- **Follow-up:** a full leader that now stayed beside a dead node answered `overloaded`, because only other nodes decided on `disk_full`. `TestScenarioDiskFull` failed, and a full node now decides while it leads.
