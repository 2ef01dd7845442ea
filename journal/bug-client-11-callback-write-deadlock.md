# client-11: a callback that called `PutAsync` deadlocked a bulk load

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** on a healthy cluster, a load whose callbacks wrote index entries stopped, and only timeouts followed.
- **Cause:** acknowledged writes held the buffer until their callbacks started, so a callback waited for those behind it.
- **Fix:** acknowledged bytes are counted apart, and limit only asynchronous writes from outside a callback. A callback has no context, so a write that finds the buffer full inspects its stack once. Releasing the bytes for everybody would have left the queue of slow callbacks unbounded.
- **Test:** `TestCallbackWritesWhileAcknowledgedWritesFillTheBuffer`.
- **Cost:** None measured.
