# storage-2: one bit flip per replica stopped a shard permanently (fixed up to a limit of the failure model)

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** With a damaged idempotency file or state block on each replica, all of them closed and waited for a leader.
- **Cause:** Only a rebuild replaced those two parts, and it needs an intact replica.
- **Fix:** A closed replica rewrites a damaged idempotency run block by block: it asks its peers, open or closed, for the records in that range of keys and shard clock, and opens again. A peer answers only if its flush is late enough and it has expired none of them. No peer has the state of the same log index, so each file stores that twice, in blocks of its own. Files of earlier releases have one copy.
- **Fix for a sole replica:** It has no peer to ask, so its runs hold their bytes twice.
- **Test:** `TestShardRecoversAfterAllReplicasClose`, `TestIdempotencyFileIsRewrittenFromAPeer`, `TestStoreOpensWithADamagedStateBlock`, `TestSoleReplicaSurvivesDamageInAnIdempotencyFile`.
- **Cost:** Each flush writes the state twice, and a sole replica each idempotency run. The effect on throughput was not measured.
- **Remains:** A shard stops if every copy of a needed idempotency record is damaged, or if every replica loses its whole newest segment after truncating its log. The first has no fix: executing the write could apply it twice, and skipping it could undo an acknowledged one during a replay. In the second the sessions are gone, with the same choice. Only further copies would make either rarer. `TestShardRecoversIfEveryReplicaLosesItsNewestSegment` expects the second failure.
