# client-11: a callback that called `PutAsync` deadlocked a bulk load

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** on a healthy cluster, a load whose callbacks wrote index entries stopped, and only timeouts followed.
- **Cause:** acknowledged writes held the buffer until their callbacks started, so a callback waited for those behind it.
- **Fix:** acknowledged bytes are counted apart, and limit only asynchronous writes from outside a callback. A callback has no context, so a write that finds the buffer full inspects its stack once. Releasing the bytes for everybody would have left the queue of slow callbacks unbounded.
- **Test:** `TestCallbackWritesWhileAcknowledgedWritesFillTheBuffer`.
- **Cost:** None measured.

The inspection was reviewed for a replacement, and there is none. The client sees the same calls from a callback that makes N writes as from a slow callback beside a producer that
makes N writes. It must admit the first to avoid the deadlock, and block the second to bound its memory, so it has to identify the goroutine. A callback has no context, and Go has
no other portable identity. Credits per callback deadlock beyond the credit, and admitting writes after a delay leaves the queue unbounded. A callback that waits for a write of
another goroutine is not recognized; the manual says that callbacks should not block.
