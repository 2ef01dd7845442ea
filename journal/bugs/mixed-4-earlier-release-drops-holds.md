# mixed-4: earlier release drops holds

- **Found by** an independent tester of mixed releases (a model).
- **Symptom:** After a refused start of 0.1.0 on a pre-upgrade disk, the node let held history expire.
- **Cause:** 0.1.0 saved the current state version without the fields that it does not know, and later deltas omitted them.
- **Fix:** A stored state below the latest format version is not confirmed, and so expires nothing, until the node has fetched the whole state. A more complete state replaces one of the same version, and one with a lower format version replaces none.
- **Tests:** `TestStateSavedByEarlierReleaseIsFetchedAgain`.
- **Cost:** During an upgrade, a restarted node asks for the whole state until the leader records a heartbeat.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
