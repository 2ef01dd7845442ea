# app3-2, ops3-4: diagnostics defeated the repair of a killed batch

- **Found by:** independent testers of the clients and connectors, and of the operator's tools (models).
- **Symptom:** With `follow >> FILE 2>&1`, the error of a failed restart or another member's notice ended the partial line. The file kept an invalid line, repeated changes and a deleted key. A logged warning hid the cursor line before the batch.
- **Cause:** The repair looked for a partial line only at the very end, and knew only diagnostics that start with `rootdiff: `.
- **Fix:** It recognizes hints, JSON errors and logged warnings too, and removes a partial line that only diagnostics follow.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`.
- **Cost:** Those diagnostics are removed with the line.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
