# operator-7: `cluster recover` said that an emptied node had its data

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** With one replica, the command refused a node that had rejoined with an empty disk.
- **Cause:** Only a surviving configuration could show that a replica was missing.
- **Fix:** Without one, the placement shows it.
- **Tests:** `TestNodeWithoutTheOnlyReplicaOfAShardHasAReplacedDisk`.
