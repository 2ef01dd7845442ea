# tlead2-4: a client with blocked writes stayed on a paused node

- **Found by:** an independent tester of the fixes of the Go client (a model). The fix of [tlead-4](tlead-4-upload-aborted-near-its-end.md) caused it; no release has it.
- **Symptom:** With a burst of writes and 300 gets/s, the client left a paused node after 13 to over 20 s instead of 0.8 s.
- **Cause:** The writes waited for flow control, and the acknowledged bytes of the gets passed for their progress.
- **Fix:** Bytes count as progress only while the socket itself has a backlog.
- **Test:** `TestAcknowledgedReadsAreNoProgressOfBlockedWrites` covers the rule; only the finder's script covers the socket.
- **Cost:** None measured.
