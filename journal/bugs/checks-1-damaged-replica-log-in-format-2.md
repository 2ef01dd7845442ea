# checks-1: before format version 3, a damaged replica's log grows while another replica is down

- **Found by:** a developer (a model), who ran the scenarios of `multiraft` in format version 2 again ([K35](K35-weakened-tests.md)).
- **Symptom:** In the simulation, with one of three replicas down and one damaged, the damaged one's log passed twice its limit. It was not tried on real processes.
- **Cause:** Since [replication-2](replication-2-low-disk-truncates-unflushed-entries.md) a log keeps every entry that its state machine has not flushed, and a damaged machine flushes nothing.
  Version 3 rebuilds it in place. Earlier versions remove the replica and add a new one, which must wait while the quorum needs its vote.
- **Fix:** None. Truncating would bring back the loss of replication-2, and released nodes do not know the rebuild in place. The growth ends when the absent replica returns or the upgrade is complete.
- **Test:** `TestScenariosInFormatVersion2/TestLogStaysBounded`, as an expected failure.
- **Resolution:** Closed in format version 4 ([design](../one-protocol-version.md)). No node runs in an earlier format, so a damaged replica is always rebuilt in place.
