# thold5-1: a refused shard stopped silently while its reload was pending

- **Found by:** an independent tester of the fixes of holds (a model).
- **Symptom:** With an expired cursor, `Follow` ran on without an error if `LoadCursors` kept failing or another shard's handler was blocked. No release has this bug.
- **Cause:** The fix of [app5-4](app5-4-refusal-without-a-reload.md) only stored the refusal until a reload succeeded.
- **Fix:** A failed reload ends `Follow` with the refusal and its own error. If handlers delay the reload, `OnError` gets the refusal, which also counts as a failed read for `OnHeartbeat`.
- **Test:** `TestRefusedCursorEndsFollowIfTheReloadFails`, `TestRefusedCursorIsReportedWhileItsReloadWaitsForAHandler`.
- **Cost:** `Follow` still returns only after those handlers have, since `LoadCursors` never runs beside one. Before app5-4's fix, the refusal cancelled their context.
