# rights-10: one token's undos exhaust a shard's reserve for undos (open)

- **Found by:** an independent tester of tokens (a model).
- **Symptom:** After some 2,000 partial undos of 4 KiB keys, the administrator's undo got `overloaded`.
- **Cause:** `Table.checkSpace` has one reserve for the undos of all tokens, and each record keeps its last key for the retention period.
- **Fix:** Not attempted yet.
- **Test:** `TestPartialUndosLeaveSpaceForTheUndoOfAnotherOperation` in `internal/replication/operation` expects the failure. It fills the table directly.
