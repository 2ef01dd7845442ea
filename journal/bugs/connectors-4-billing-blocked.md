# connectors-4: A paused billing instance blocked its successor (fixed up to a limit of the failure model)

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** Deliveries stayed uncharged after an instance was stopped inside a transaction.
- **Cause:** Nothing ended that transaction, whose row lock the successor waited for.
- **Fix:** Each PostgreSQL transaction sets `idle_in_transaction_session_timeout`. SQLite has no server that could end another process's transaction, so there a paused
  instance still blocks the file.
- **Open:** Every SQLite write, even a single statement, holds a file lock that the kernel releases only with its process. Breaking it would corrupt the file once that continues.
- **Test:** `TestPausedTransactionDoesNotBlockTheSuccessor`; expected failure: `TestPausedSQLiteTransactionDoesNotBlockTheSuccessor`.
- **Cost:** One more statement per batch.
