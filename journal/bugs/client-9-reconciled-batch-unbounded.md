# client-9: a batch of a reconciliation had no size limit

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** with `OldValues`, one batch had 512 MB.
- **Cause:** the old values of updates were not counted, deletions came on top of a full page, and a later range of a page could exceed its size.
- **Fix:** old values count, batches are split at 2 MiB, and a node ends a page before a range that does not fit.
- **Test:** `TestRangePagesAndReconciledBatchesAreBounded`.
- **Cost:** None measured.
