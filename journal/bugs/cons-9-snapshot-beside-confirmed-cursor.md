# cons-9: A second snapshot left the confirmed cursor stored

- **Found by:** A developer of the project (a model), from a lead of an independent tester of consumer groups and holds (a model).
- **Symptom:** A Go member with `StoreCursors` and `DeferConfirmation` confirmed its snapshot, had a handler error within 2 s, and got a new snapshot. If it then stopped, its
  successor continued from the confirmed cursor, on a copy that the new snapshot had emptied.
- **Cause:** After the error, the member continues from the last stored cursor that it knows, here none. It took that to mean that there was no stored cursor to clear.
- **Fix:** A snapshot first clears the stored cursor unless the lease began without one and has had no batch.
- **Test:** `TestSnapshotAfterAHandlerErrorClearsTheConfirmedCursor`, on a real node.
- **Cost:** One more metadata commit when a shard repeats its snapshot.
