# replication-13: a clean shutdown within 10 s took witnesses

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** after signals at 0, 9.4 and 9.8 s, the first two nodes could not serve without the third.
- **Cause:** the 10 s were measured at the end of the stop, after the flushes.
- **Fix:** they are measured at its start. A node also announces its stop to learners.
- **Test:** `TestSlowStopOfAClusterTakesNoWitnesses`.
- **Resolution:** The test was deleted in the change to [the disk proof](../disk-proof.md).
