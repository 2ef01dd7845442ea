# tcore-8: losing the founder's disk during `cluster init` ended the metadata group of a cluster that took writes

- **Found by:** an independent tester of the core (a model).
- **Symptom:** The founder returned with an empty disk just after the shards were placed. Puts succeeded, but the metadata group had no leader, and a repeated `cluster init` answered "already initialized".
- **Cause:** `placeShards` ran while the founder was the only metadata voter. See also [replication-9](replication-9-single-replica-move.md).
- **Fix:** Once enough nodes are live, the planner runs without shards. They are placed when the metadata group has three voters, or one in a cluster that starts with fewer than three nodes.
- **Rejected:** Placing the shards but withholding their replicas. The lost cluster would still count as initialized.
- **Cost:** The growth of the metadata group and the first elections of the shards no longer overlap. `cluster init` has always waited for both.
- **Remains:** Some node has the only copy of a new cluster's first state. If the founder loses its disk before the growth, `cluster init` fails, and the nodes need empty data directories. No write has been accepted then.
- **Test:** `TestMetadataSurvivesTheFoundersDiskOnceTheShardsArePlaced`.
