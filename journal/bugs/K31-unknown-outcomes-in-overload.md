# K31 (open): overload leaves writes with an unknown outcome

- **Found by:** the project's benchmarks (a model).
- **Symptom:** A mild overload left 3,822 writes with `outcome_unknown`, beside about 120,000 refusals. With nodes of one core and a deadline of 900 ms, they were 0.4 to 3.6% of the failed writes. One such node acknowledged 78,000, 74,000 and 51,000 of 80,000, 160,000 and 320,000 writes/s.
- **Cause:** The client's queue sent each write at the edge of its deadline, a shard's whole backlog at once, and uncertain retries last. A node's refusals did not count as congestion.
- **Fix:** Partial: [those four are corrected](../write-overload.md#the-client), which removed 90 to 100% of the Go client's unknown outcomes at a timeout of 5 s, and 37 to 100% at 0.9 s. Earlier, the client had [stopped sending](../cost-per-write.md#overload) expired writes. Sending deadlines to the node was not built, since its refusal waits in the same queues.
- **Cost:** While refusals last, a write waits for only a third of its timeout. At 5 s the overload's throughput was 14 to 23% lower.
- **Open:** A write that a stalled node answers after its deadline is unknown. Nothing refuses gets. HTTP callers with a short timeout and thousands of connections [make a node collapse](../write-overload.md#http); three remedies failed.
- **Tests:** `client/write_overload_test.go`; `TestOverloadLeavesNoOutcomeUnknown`, an expected failure on processes; `BenchmarkHTTPOverload`.
