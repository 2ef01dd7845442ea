# plane-4: a leader that only its peers reach

- **Found by** an independent tester of the data plane (a model), as the control of plane-3. It is older than that bug.
- **Symptom:** A member restarted with the same `--listen` and an `--advertise` that led nowhere. `status` showed its 3 of 8 shards without a leader, and their writes failed until the run ended a minute later.
- **Cause:** Its peers had redialled the former address before they learned of the new one, and Raft's transport kept those connections. The node so won its preferred leaderships, and clients were sent to its new address.
- **Fix:** A link replaces a connection whose address is no longer the peer's. Such a node now receives nothing, as in a one-way partition, and all shards have other leaders.
- **Tests:** `TestConnectionToFormerAddressIsReplaced`.
