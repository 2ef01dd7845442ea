# mixed-6: during an upgrade, one damaged old value stopped a sole replica

- **Found by:** an independent tester of clusters that mix releases (a model).
- **Symptom:** with `--replicas 1` in format version 1, a flipped bit in a superseded value closed the shard.
- **Cause and fix:** those of operations-15. The replica asked for a rebuild that no peer could give.
- **Test:** `TestUpgradedSoleReplicaWithUnreadDamageKeepsServing`.
- **Cost:** none beyond that of operations-15.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
