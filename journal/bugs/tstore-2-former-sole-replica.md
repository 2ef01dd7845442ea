# tstore-2: an old disk forked a shard whose only replica had moved

- **Found by:** an independent tester of the storage and replication fixes (a model).
- **Symptom:** With one replica per shard, a drained node returned from an earlier image while the shard's node was down. It served old values, and the controller then moved its state over the intact one.
- **Cause:** A sole voter trusted its disk after 1 s, whatever the placement said.
- **Fix:** It also needs a placement that the metadata group has confirmed since the start, that names its node, and whose other nodes have answered. A node now answers a recovery for a group that it never had. The sole metadata voter of a small cluster had the same fault, and asks all members.
- **Test:** `TestFormerSoleReplicaDoesNotForkAShardThatHasMoved`, `TestSimulationWithRestoredFormerSoleReplicas`, `TestRestoredNodeDoesNotForkSoleReplicasThatHaveMoved`.
- **Cost:** With one replica, a rebooted node's shards wait, or need `confirm-disk`, while the metadata group has no quorum, while the other node of a move is down, and while the other node of a cluster of two is down.
- **Remains:** An image from when the cluster had one node knows nobody to ask (K2); `TestRestoredNodeDoesNotForkSoleReplicasThatHaveMovedToALaterNode` expects that failure. Released programs do not answer for a group that they never had, so before format version 3 only the confirmed placement is required.
- **Resolution:** What remained is closed with [K2](K2-single-replica-rollback.md#resolution), and its test is an assertion.
