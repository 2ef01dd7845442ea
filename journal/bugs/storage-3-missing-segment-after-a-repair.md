# storage-3: a repaired replica without its newest segment ended the node

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** Each start failed with `shard state has version 0`.
- **Cause:** The earlier segments of a repair hold its progress as their state, and that decoding error did not count as damage.
- **Fix:** `decodeState` reports such a state, and a truncated one, as corrupt.
- **Test:** `TestUnreadableReplicaIsDamaged`.
