# The Python and TypeScript packages deliver a gained shard's batches before its assignment

- **Found by** an independent model tester, as a lead from reading. A scripted server confirmed it.
- **Symptom:** the handler got batches of a shard that `on_assign` had not named. The manuals promised no order, but a handler that needs state from `on_assign` would fail and be repeated indefinitely.
- **Cause:** a poll's assignment holds after its batches, which can be of gained and of lost shards, and the packages announced it only then.
- **Fix:** if a batch is of a new shard, they first announce the assignment together with the shards of the batches.
- **Rejected:** announcing only the final assignment first would deliver batches of shards that the consumer has dropped.
- **Cost:** two calls of `on_assign` for a response with batches of both kinds.
- **Test:** `TestEveryBatchIsOfAnAssignedShard`.
