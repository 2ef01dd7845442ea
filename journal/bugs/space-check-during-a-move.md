# During a move, the check for disk space counted the wrong nodes

- **Found by:** an independent tester of replication (a model), as a lead.
- **Symptom:** As soon as a shard was placed elsewhere, its full source accepted writes again and used up its reserve.
- **Cause:** `checkQuorumSpace` counted the desired nodes and not the voters, and a node did not report its full disk for a shard that was leaving it.
- **Fix:** It counts the voters, and the report goes to the leaving shards' nodes too.
- **Test:** `TestScenarioMoveOffAFullDiskRefusesWritesUntilItEnds`.
