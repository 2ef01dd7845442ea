# leads-1: A pause renewed the lease of a revoked token

- **Found by:** an independent tester of the other testers' leads (a model).
- **Symptom:** A paused and cut-off node accepted a token 625 s after its revocation.
- **Cause:** A heartbeat was dated by the arrival of its answer, and "has a leader" had no age, so it also renewed the leases of other nodes.
- **Fix:** Evidence is dated by its request. A node claims a leader only within 5 s of that, and a lease from such a claim starts 5 s earlier.
- **Test:** `TestHeartbeatAnswerIsAsOldAsItsRequest`, `TestEvidenceOfLeaderAgesWhileNodeDoesNotRun`.
- **Cost and limits:** `rootdiff_metadata_sync_age_seconds` is about 1 s higher.
