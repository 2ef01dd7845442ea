# client-1: `Flush` returned nil for writes that failed

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** four goroutines shared a client during an outage. One `Flush` failed; three returned nil although none of their writes was saved.
- **Cause:** the first `Flush` took the client's only stored error.
- **Fix:** the error is never cleared. A `Flush` cannot be attributed to writes: goroutines share contexts, and one goroutine may flush for others, so any rule that clears the error hides it from some caller. A more severe failure replaces the stored one, so that a tolerated `ErrConditionFailed` hides nothing.
- **Test:** `TestEveryFlushReportsAFailedWrite`.
- **Cost:** after one failed write without a callback, every `Flush` and `Close` of that client fails. A program that continues after failures must pass callbacks.
