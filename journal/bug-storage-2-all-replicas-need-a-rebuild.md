# storage-2: one bit flip per replica stopped a shard permanently

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** With a damaged idempotency file or state block on each replica, all of them closed and waited for a leader.
- **Cause:** Only a rebuild replaced those two parts, and it needs an intact replica.
- **Fix:** A closed replica rewrites a damaged idempotency run block by block: it asks its peers, open or closed, for the records in that range of keys and shard clock, and opens again. A peer answers only if its flush is late enough and it has expired none of them. No peer has the state of the same log index, so each file stores that twice, in blocks of its own. Files of earlier releases have one copy. A shard still stops if a write needs a record that no replica can read, or if every replica loses its whole newest segment.
- **Test:** `TestShardRecoversAfterAllReplicasClose`, `TestIdempotencyFileIsRewrittenFromAPeer`, `TestStoreOpensWithADamagedStateBlock`.
- **Cost:** Each flush writes the state twice. The effect on throughput was not measured.
