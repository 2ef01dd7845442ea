# mixed-5: A replaying leader ended a hold too early (also secure-6)

- **Found by:** An independent tester of mixed releases and restarts (a model).
- **Symptom:** After an outage of a consumer and of some shards' majorities, held cursors of those shards expired.
- **Cause:** A held range ended at the first generation that any leader reported, even one from before its log was replayed.
- **Fix:** A node reports a generation only if a quorum had recently confirmed the replica before it was read.
- **Test:** `TestUnconfirmedReplicaReportsNoGeneration`.
