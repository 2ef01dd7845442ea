# hist-6: a leader yielded on a link that was only slow

- **Found by:** an independent tester of the replication fixes (a model). Its report and script were not available for a rerun, so the fault was reconstructed on real processes.
- **Symptom:** On links of 2 Mbit/s, a write of 800 kB made the leader yield, and failed after 10 s.
- **Cause:** The fix of [replication-7](replication-7-leader-without-replication.md) took 2 s without a commit for lost packets. This was a regression.
- **Fix:** While TCP is delivering bytes to a voter that lacks the entry, the leader waits for 10 s. Five such writes now succeed in 3.4 s each, without a yield.
- **Test:** `TestLeaderWaitsForEntriesThatTheNetworkIsDelivering`, which fails without the fix.
- **Cost and limits:** A leader whose own links are very slow yields after 10 s instead of 2 s. Only Linux reports the delivery.
