# operator-4: `cluster recover` omitted a shard without an undamaged replica

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** The command exited with 0, and the shard stayed without a leader.
- **Cause:** Damaged replicas counted as a quorum, although none can lead.
- **Fix:** Such a group is planned like one without a quorum, so it is named, and `--empty-lost-shards` restarts it. That option now needs no lost node.
- **Tests:** `TestRecoveryNamesAShardWhoseQuorumIsAllDamaged` and `TestRecoverEmptiesAShardWhoseReplicasAreAllDamaged`.
