# app5-4: a paused second instance did not reload its cursors

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** An instance that resumed after the retention returned `ErrResnapshotRequired`, although its replacement had kept the shared cursors current.
- **Cause:** Outside a group, the refusal of the cursor in memory was final.
- **Fix:** `Follow` reloads first, and continues only if the stored cursor is of a later generation. A missing or earlier one must not start a snapshot or repeat batches.
- **Test:** `TestRefusedCursorEndsFollowUnlessALaterOneIsStored`.
- **Cost:** The error follows one more call of `LoadCursors`, which waits for running handler calls ([thold5-1](thold5-1-refused-shard-stops-silently.md)).
