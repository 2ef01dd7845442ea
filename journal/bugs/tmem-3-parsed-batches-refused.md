# tmem-3: admitted HTTP batches are refused after parsing

- **Found by:** an independent tester of the fixes of memory accounting (a model).
- **Symptom:** With `--memory-limit 256MiB` and 80 clients that sent batches of 2 MB, 229 batches were refused after their upload, and 88 committed.
- **Cause:** The fix of app4-7 reserved the parsed operations without waiting, which failed whenever another body waited for the budget.
- **Fix:** The operations are charged, since they are already allocated. The limit on unanswered writes bounds their sum.
- **Test:** `TestParsedBatchIsNotRefusedByAFullBudget`.
- **Cost:** Each admitted batch can exceed the budget by 256 bytes per operation.
