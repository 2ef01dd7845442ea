# app3-3: a late batch of a replaced cluster was never repaired

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** A member with stored cursors was paused in its handler during a restore. It then wrote keys of the lost cluster over another member's new snapshot, and they stayed.
- **Cause:** It reported that batch only to the lost cluster.
- **Fix:** A member remembers the shards in which it has handled a batch since its last answered heartbeat. Its first heartbeat to the replacement reports them as late batches without a cursor, which restarts their snapshots, or all snapshots if the shard count differs. Every release with groups understands such a receipt.
- **Limits:** A member that dies first, or a consumer that applies a batch after its handler call or stream has ended, reports nothing (K1). Nor does a member that the old cluster still answers after the batch.
- **Test:** `TestLateBatchOfAReplacedClusterIsRepaired`.
- **Cost:** After a restore, each member that joins late can repeat those snapshots once.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
