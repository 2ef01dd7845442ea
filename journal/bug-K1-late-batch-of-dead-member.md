# K1: A member applies a late batch and dies (partly fixed)

- **Found by:** A developer of the project (a model), from the design; an independent tester (a model) reproduced it.
- **Symptom:** The shared copy kept an older value than the store.
- **Cause:** Only the member's own receipt caused the repair.
- **Fix:** A node knows which batches it has sent. When a gRPC or HTTP stream ends, it reports the unconfirmed ones, and the coordinator rewinds. That fixes the reported
  case. It stays open for a Go member, for a batch that is applied after its stream has ended or half of the retention has passed, and if the node cannot reach the
  coordinator then. The coordinator now lists the leases that never reported, but it receives the same messages from a member that died at the takeover and from one that
  wakes at any later time, applies its batch and dies. Whenever it makes its last rewind, the batch can follow it. Only rewinding for ever would cover that, after every
  crash, against the promise that a crash repeats 2 s. That was rejected by this argument and not built.
- **Test:** `TestUnconfirmedLateBatchOfStreamIsRepaired/disconnect`; expected failure: `TestLateBatchOfMemberThatDiesSilentlyIsRepaired`.
- **Cost:** A stream that ends without confirming a batch of a moved shard repeats that shard's changes since the move.
