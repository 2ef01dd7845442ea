# K1: A member applies a late batch and dies

- **Found by:** A developer of the project (a model), from the design; an independent tester (a model) reproduced it.
- **Symptom:** The shared copy kept an older value than the store.
- **Cause:** Only the member's own receipt caused the repair.
- **Fix:** When a gRPC or HTTP stream ends, its node reports the unconfirmed batches, and the coordinator rewinds. A member or node that has lost a shard also names the unsettled
  lease in each heartbeat. If those heartbeats stop for 2 s before the lease is settled, the coordinator rewinds too. That covers a Go member that returns and dies inside or just
  after its handler, and a node that dies with its member's batch outstanding.
- **Open:** A member that applies the batch and dies without one heartbeat arriving, because it is quicker than that or stays cut off. The coordinator knows that the lease never
  reported, but receives exactly the same messages from a member that died at the takeover. Any schedule of rewinds for such leases either ends, and the batch can follow its last
  rewind, or repeats events for ever after every crash, against the promise that a crash repeats 2 s. Only a condition in the consumer's database can refuse the batch.
- **Tests:** `TestUnconfirmedLateBatchOfStreamIsRepaired/disconnect`, `TestLateBatchOfMemberThatReturnsAndDiesIsRepaired`, `TestLateBatchOfGoMemberThatDiesAfterItsReturnIsRepaired`;
  expected failure: `TestLateBatchOfMemberThatDiesSilentlyIsRepaired`.
- **Cost:** Such a rewind repeats the shard's changes since the takeover, also if the member had applied nothing. It needs format version 3.
- **Resolution:** [Exclusive leases and fenced sinks](../stored-cursors.md) replace the rewind: a late batch is impossible, or has a lower version. Tests:
  `TestShardWaitsForTheUnconfirmedBatchOfAStream`, `TestFencedSinkIgnoresTheLateBatchOfAStream`, `TestCopyEndsEqualToTheRoot`.
