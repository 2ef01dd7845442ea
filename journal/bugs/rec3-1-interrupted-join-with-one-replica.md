# rec3-1: a node killed while it joined a one-replica cluster never started again

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After a kill between its first log frame and the storing of its identity, every start exited and advised restoring a backup.
- **Cause:** The fix of [field-9](field-9-interrupted-first-start.md) worked only before the shard map existed. With one, any log without an identity counted as the loss of sole replicas.
- **Fix:** An intact log that holds no group is moved aside, and the node joins again. One with a group, or with damage, still stops the node, since it may belong to the only copy of a shard.
- **Test:** `TestInterruptedJoinOfAOneReplicaClusterIsRepeated`, `TestSoleReplicaWithoutItsIdentityKeepsItsFiles`.
- **Cost:** None.
