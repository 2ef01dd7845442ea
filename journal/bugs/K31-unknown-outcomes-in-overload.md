# K31 (open): overload leaves writes with an unknown outcome

- **Found by:** the project's benchmarks (a model).
- **Symptom:** A mild overload left 3,822 writes with `outcome_unknown`, beside about 120,000 refusals. With nodes of one core and a deadline of 900 ms, they are 0.4 to 3.6% of the failed writes.
- **Cause:** A congested client refuses an unsent write 650 ms before its deadline. One that it has sent can take longer, and its outcome is then unknown. The answer is true, and the write applies at most once.
- **Fix:** Partial: the client [no longer sends](../cost-per-write.md#overload) a write that has expired, or whose remaining time is below the node's latency. Only the node's reply can show that a sent write was not applied, and in an overload that is late too. [Admission](../admission.md) has the margins that were tried.
- **Latest figures:** One node of one core, one run of 10 s each on a busy machine. Offered 80,000, 160,000 and 320,000 writes/s, it acknowledged 78,000, 74,000 and 51,000/s, and 0, 254 and 33,202 outcomes were unknown, beside 375, 830,000 and 2.7 million refusals.
  **So a fourfold overload still lowers the throughput.** The workload's gets grow with the offered rate, and nothing refuses them: with their messages they took about a third of the node in the last run. Sending deadlines to the node was not built, since its refusal waits in the same queues.
- **Test:** `TestOverloadLeavesNoOutcomeUnknown`, an expected failure. It showed in 3 runs of 3 before that.
