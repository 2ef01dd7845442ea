# client-7, tclient-3: one handler error stopped every shard behind the slowest handler

- **Found by:** an independent tester of the Go client (a model), and a tester of the first fix (a model).
- **Symptom:** six shards got no batch for 17.8 s while a handler call of 20 s ran. After the first fix, two overlapping slow calls still stopped them for 10 s.
- **Cause:** `LoadCursors` never ran beside a handler, so a reload had to stop either the other shards or the failed one.
- **Fix:** A reload takes one worker, and the others continue. Its result restarts only the shards that had no handler call meanwhile. For any other shard it must be a cursor that
  those calls have stored; otherwise that shard stops until a further reload.
- **Tests:** `TestShardsContinueWhileAReloadWaitsForASlowHandler`, `TestShardsContinueDuringASlowLoadCursors`, `TestReloadBesideAHandlerStillFindsAReplacedCursor`,
  `TestConcurrentReloadsRepeatAndLoseNothing`.
- **Cost:** With `Concurrency` above 1, `LoadCursors` must be safe beside handler calls. With `DeferConfirmation`, whose handlers only queue batches, a reload still runs alone,
  because it may discard the batches of every shard.
