# K30: a root expires in the receive buffer (fixed up to a limit of the failure model)

- **Found by:** a review of the project's code and notes (a model); an independent tester (a model) reproduced it on real processes.
- **Symptom:** With a retention of 5 s, a subscriber that did not read for 20 s stayed connected, and its first root got `resnapshot`.
- **Cause:** The subscriber's kernel or library had received the root long before the program read it.
- **Fix:** The Go client knows when a frame was built. It withholds a root that has waited for longer than the retention margin until a relay confirms the shard. That covers a
  paused Go program, and a paused node that serves gRPC or HTTP watches. No fix exists for the buffer of a gRPC or HTTP subscriber: until the receive window closes, a node sees the
  same acknowledgements from a program that reads and one that does not, and it cannot recall sent bytes. Such a subscriber can see the delay in a heartbeat's `elapsed_ms`.
- **Tests:** `TestRootThatWaitedBeyondTheMarginNeedsAConfirmation`; expected failure: `TestRootThatWaitedInTheReadersBufferIsDiffable`.
- **Cost:** After such a pause, the first doorbell waits for a current frame.
