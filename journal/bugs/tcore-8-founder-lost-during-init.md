# tcore-8: losing the founder's disk during `cluster init` ends the metadata group (open)

- **Found by:** an independent tester of the core (a model).
- **Symptom:** The founder returned with an empty disk just after the shards were placed. Puts succeeded, but the metadata group had no leader, and a repeated `cluster init` answered "already initialized".
- **Cause:** `placeShards` runs while the founder is the only metadata voter. See also [replication-9](replication-9-single-replica-move.md).
- **Not tried:** Growing the metadata group before the placement would keep writes out of such a cluster. The planner would have to run without shards, and a loss before the growth would still need new data directories.
- **Test:** `TestMetadataSurvivesTheFoundersDiskOnceTheShardsArePlaced` expects the failure.
