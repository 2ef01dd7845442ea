# fleet-3: `Close` returned nil after discarding the writes of callbacks

- **Found by:** an independent model tester.
- **Symptom:** Callbacks called `PutAsync`, the program called `Close`, and all returned nil. Thousands of 20,000 writes were missing.
- **Cause:** `Close` flushed once and aborted the rest, including whatever callbacks or other goroutines had added during that flush.
- **Fix:** `Close` flushes, refuses further asynchronous writes, and flushes again. The refusal is read under the mutex of the queue that would take the write, so each write is refused or precedes the second flush.
  Flushing until nothing remains was rejected: a callback that always writes again would make every `Close` take its whole timeout and fail.
- **Test:** `TestCloseSavesTheWritesOfCallbacks`, `TestCloseSavesOrRefusesEachWriteOfAnEndlessChain`.
- **Cost and limits:** One atomic load per write. In a chain of callbacks, the third write can get `unavailable` from `PutAsync`.
