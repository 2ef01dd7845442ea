# known-2: a recovery discards history that a second survivor has (open)

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** With five replicas, the best survivor was still fetching its history, and the other was complete and one write behind. A recent cursor got `resnapshot`.
- **Cause:** The forced replica gives up the history that it lacks, without regard to the other survivors.
- **Not yet tried:** The plan could tell it to keep that history and fetch it from the other's retired store. The survey would need the generation at which the partial history starts, since a complete replica that ends earlier leaves a gap, and old cursors would then get `unavailable` until they expire.
- **Rejected:** Preferring the complete replica, which loses acknowledged writes.
- **Test:** `TestRecoveryKeepsTheHistoryOfASecondSurvivor` in `internal/simulation` expects the failure.
