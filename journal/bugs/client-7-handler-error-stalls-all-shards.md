# client-7: one handler error stopped every shard behind the slowest handler (partly open)

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** six shards got no batch for 17.8 s while a handler call of 20 s ran.
- **Cause:** `LoadCursors` never runs beside a handler, so no handler started once a reload was due.
- **Fix:** partial. Handlers keep starting until the calls that preceded the reload have returned. A second slow call that began meanwhile, or a slow `LoadCursors`, still stops the others. Avoiding that needs `LoadCursors` to run beside handlers, which its contract excludes, or lets the failed shard starve.
- **Test:** `TestShardsContinueWhileAReloadWaitsForASlowHandler`, whose second half is an expected failure.
- **Cost:** None measured.
- **Tried and undone:** Reloading beside the handlers of other shards removed the stall. It broke the released contract without a compile error, so a `LoadCursors` that reads its
  state without a lock, or loads a whole copy again, could crash or lose a batch; `TestFollowIsExactUnderHandlerAndReadFailures` failed under load. An independent tester of the clients
  (a model) also found that it restarted snapshots without end for a consumer that stores cursors only at `Done` (apps-1). A stall is the lesser fault.
