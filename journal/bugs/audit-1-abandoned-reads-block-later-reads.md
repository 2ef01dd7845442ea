# audit-1: Reads whose callers had left blocked every later get

- **Found by:** an independent model tester.
- **Symptom:** 200 HTTP callers read 1 MiB for 10 s, and left after 50 ms each. A get of one byte through that node then failed for up to a minute.
- **Cause:** A timeout only stopped the retries. The client sent every read, and the node served all of them in order.
- **Fix:** The client drops such reads from its queue, and names the sent ones in `Requests.cancelled_ids`. See [the design](../read-cancellation.md). The same get now takes 0.1 s.
- **Test:** `TestGetDoesNotWaitForTheValuesOfCallersThatHaveLeft`, `TestCancelledReadsAreNotServed`, `TestAbandonedReadIsDroppedOrCancelledOnce`, `TestReadsBeyondTheWindowWaitInTheClient`.
- **Cost and limits:** A field of the internal protocol. A cancellation takes up to 100 ms, and up to 64 values that are read already still arrive.
