# replication-9: with one replica, losing a move's target lost the shard

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** the target's disk was replaced while it copied the history. The intact source had no quorum again.
- **Cause:** the target voted during the whole copy, and two voters tolerate no loss.
- **Fix:** the successor of a sole voter is promoted only when it has all history and accepts leadership.
- **Test:** `TestSoleReplicaSurvivesTheLossOfItsSuccessor`.
- **Remains:** there are still two voters during the leadership transfer and the source's removal, and while the metadata group grows from one voter to three.
