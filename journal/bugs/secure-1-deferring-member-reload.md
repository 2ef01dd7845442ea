# secure-1: A deferring member ignored its reloaded cursor

- **Found by:** An independent tester of consumers on a secured cluster (a model).
- **Symptom:** After a failed transaction, a Go member with `DeferConfirmation` never got the discarded batches again.
- **Cause:** The reload kept the cursor of the last batch that was passed on, as a reassignment must.
- **Fix:** After a handler error the next load takes the stored cursors: the consumer's, or the cluster's.
- **Test:** `TestDeferringMemberResumesFromStoredCursorAfterHandlerError`.
