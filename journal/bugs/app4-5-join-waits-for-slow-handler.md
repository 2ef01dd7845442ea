# app4-5: A join during one slow handler call stops every shard of that member

- **Found by:** An independent tester of the clients and connectors (a model).
- **Symptom:** With `Concurrency: 8`, seven shards got no batch for 10 s. No data is lost.
- **Cause:** `OnAssign` and `LoadCursors` never run beside a handler, so no handler call starts once the assignment has changed.
- **Fix:** Calls keep starting until those that preceded the assignment have returned, provided that the coordinator still waits for this member's shards. A second slow call that begins meanwhile still pauses the others, as in client-7.
- **Test:** `TestShardsContinueWhileAnAssignmentWaitsForASlowHandler`, and `TestBusyHandlersDoNotPutOffAnAssignment` for the attempt below.
- **Cost:** With `Concurrency`, a handover can take two handler calls instead of one.
- **Tried and undone:** Handlers kept starting until a moment when none ran. The test's stall disappeared, but in one run with eight busy handlers the joining member got
  no shard in the 6 s that it waited. A member would also keep delivering shards that it has lost.
