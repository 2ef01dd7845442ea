# apps-1: a reload beside running handlers restarted snapshots without end

- **Found by:** an independent tester of the clients (a model). A fix of client-7 caused it; no release has it.
- **Symptom:** A consumer that stores cursors only at `Done` never finished its snapshots after handler errors.
- **Cause:** `LoadCursors` ran while other shards were being handled.
- **Fix:** That fix was undone; see [client-7](client-7-handler-error-stalls-all-shards.md).
- **Test:** `TestHandlerErrorRestartsSnapshotsOnceIfCursorsAreStoredOnlyAtDone`.
- **Cost:** The stall of client-7 is open again.
