# replication-9: with one replica, losing a move's target lost the shard (fixed up to a limit of the failure model)

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** the target's disk was replaced while it copied the history. The intact source had no quorum again.
- **Cause:** the target voted during the whole copy, and two voters tolerate no loss.
- **Fix:** the successor of a sole voter is promoted only when it has all history and accepts leadership.
- **Test:** `TestSoleReplicaSurvivesTheLossOfItsSuccessor`.
- **The handover:** it still has two voters. After 5 s without a leader, the first of them now removes the second without a quorum. Every quorum included it, so it has every committed entry. This applies only with one replica per shard, and there also to the metadata group. Tests: `TestSoleReplicaSurvivesTheLossOfItsSuccessorDuringTheHandover`, `TestSimulationOfASoleReplicaThatMoves`, `TestLastOfThreeReplicasAcknowledgesNoWrite`.
- **Remains, with no fix:** once the source has stored its own removal, the successor may have acknowledged writes alone, and the source cannot tell. Continuing would lose them silently, so from that instant the successor is the one disk on which the shard depends. `TestSoleReplicaSurvivesTheLossOfItsSuccessorAfterStoringItsOwnRemoval` expects that failure.
- **Remains:** with three replicas, the metadata group of a new cluster depends on two nodes while it grows from one voter to three.
