# tools-5: a stopped `follow --defer-confirmation` released a shard whose reader had part of a batch

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** SIGTERM ended a write to a full pipe. The shard passed on, and the slow reader then overwrote 20 newer values.
- **Cause:** A batch counted as passed on only if its handler had succeeded.
- **Fix:** With `DeferConfirmation` and no fenced sink, a failed batch needs a confirmation too. A node's own member is exempt, since it passes on all of a batch or nothing.
  Nobody confirms a failed batch, so a running member that ends such a lease inherits the shard from itself, and keeps it until it has repeated the batch. Without that, a handler error just before a handover would block the shard until a restart.
- **Cost:** A field in the heartbeat. The shards of such a stopped member wait for its restart, as with any unconfirmed batch.
- **Tests:** `TestFailedBatchNeedsAConfirmationUnlessNothingWasPassedOn` and `TestMemberKeepsAShardUntilItHasRepeatedAFailedBatch`.
