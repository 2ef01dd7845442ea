# operations-13: single metadata voter

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** With one of three nodes under 5% free, the metadata group kept one voter and `status --check` passed. Replacing that voter's disk lost the group.
- **Cause:** Voters were chosen only among nodes that may receive shards, and health compared the group with its desired nodes, not with its required size.
- **Fix:** The planner takes a low disk rather than leave out a voter, or have no relay. `status` compares the voters with the required number, and also fails while a leader's oldest entry or last confirmation is over 3 s old.
- **Tests:** `TestLowDisksStillGetMetadataVotersAndRelays`, `TestTooFewMetadataVotersAreUnhealthy`, `TestBlockedRaftWorkersAreUnhealthy`.
- **Cost:** `status --check` fails while the metadata group grows, and under overload that delays a commit by 3 s.
