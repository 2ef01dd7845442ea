# peak-1: a burst of large stream messages takes a node past its memory limit

- **Found by:** an independent reader of the tests (a model).
- **Symptom:** On 2 cores, `TestSlowClientsKeepTheNodeWithinItsMemoryLimit/ExchangeUpload` failed 3 of 20 runs, with up to 678 MiB resident at a limit of 256 MiB.
- **Cause:** gRPC's connection reader buffers up to a stream's window without waiting for the handler, and only the handler refuses a message. The handlers waited in the
  run queue behind hundreds of readers. A heap profile had 427 of 473 MB in frame buffers, and a goroutine dump had 307 handlers at the budget's mutex. The test also failed without huge pages.
- **Fix:** The server has its own pool of frame buffers. Once those exceed the client budget, a reader yields the processor before it allocates another.
  Correcting the amount that `AdviseHugePages` populates was also tried; with the pool it made no measurable difference, and was reverted.
- **Test:** The test above, which passed 40 of 40 runs with at most 218 MiB in this case, and `TestReaderYieldsOnlyToAllocateFramesBeyondTheThreshold`.
- **Cost:** While frame buffers exceed the budget and the processors are busy, large gRPC messages arrive more slowly, also those from other nodes. The yield changes the
  order of scheduling and is no hard bound: a reader that blocked could stop replication.
  An independent tester (a model) ran three nodes with a limit of 256 MiB on two cores, under bursts of 1 MiB writes from 300 Go clients. In 20 pairs of runs, 12 shards had 8.5 elections
  per burst with the pool and 4.8 without; the ranges overlap. The pool did not lower the resident memory in that case: 465 MiB against 474. Its cause was not traced.
