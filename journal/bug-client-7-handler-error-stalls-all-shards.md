# client-7: one handler error stopped every shard behind the slowest handler

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** six shards got no batch for 17.8 s while a handler call of 20 s ran.
- **Cause:** `LoadCursors` never runs beside a handler, so no handler started once a reload was due.
- **Fix:** partial. Handlers keep starting until the calls that preceded the reload have returned. A second slow call that began meanwhile, or a slow `LoadCursors`, still stops the others. Avoiding that needs `LoadCursors` to run beside handlers, which its contract excludes, or lets the failed shard starve.
- **Test:** `TestShardsContinueWhileAReloadWaitsForASlowHandler`, whose second half is an expected failure.
- **Cost:** None measured.
