# overload-1: a burst of pushes exceeded the memory limit

- **Found by:** an independent tester of overload (a model).
- **Symptom:** 12 MiB for 300 to 500 followers took up to 2.6 GiB at a limit of 768 MiB, and delayed writes by 6 s.
- **Cause:** Each subscriber got its own copy of up to 8 MiB, without a reservation and outside the node's scheduler. The estimate for stalled streams never applied, since that account had no transfers.
  A stream that was ended as slow joined again at once, and got the same bytes.
- **Fix:** Queues and diffs are reserved. The large pushes of a crowd have a limit per tick, beyond which it reads pages. A join that would repeat a refused push is refused without a read, and a slow stream's shards read pages.
  [The journal](../push-collapse.md) has the options and the figures.
- **Cost:** More than 32 followers of the same keys get pages once a node would push them over 1 MiB per core and tick.
- **Tests:** `TestQueuedPushesCountTowardTheClientBudget`, `TestQueuesStayWithinTheFreeBudget`, `TestLargeReadWithoutMemorySelectsNoValue`, `TestBurstSendsACrowdToPagesAndIsNotRepeatedForAJoiner`,
  `TestOnlyAStreamWithUnsentPushesSendsItsShardsToPages`, and `BenchmarkPushBurst`.
