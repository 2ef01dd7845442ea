# app4-5: A join during one slow handler call stops every shard of that member

- **Found by:** An independent tester of the clients and connectors (a model).
- **Symptom:** With `Concurrency: 8`, seven shards got no batch for 10 s. No data is lost.
- **Cause:** `OnAssign` and `LoadCursors` never run beside a handler, so no handler call starts once the assignment has changed.
- **Fix:** None. A shard that moves must wait for `OnAssign`, and so for the slow call. Letting only the kept shards continue was not built.
- **Test:** `TestShardsContinueWhileAnAssignmentWaitsForASlowHandler`, an expected failure.
- **Cost:** None.
- **Tried and undone:** Handlers kept starting until a moment when none ran. The test's stall disappeared, but in one run with eight busy handlers the joining member got
  no shard in the 6 s that it waited. A member would also keep delivering shards that it has lost.
