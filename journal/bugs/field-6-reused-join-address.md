# field-6: reused join address

- **Found by** an independent tester of faults reported for similar systems (a model).
- **Symptom:** One `--join` address that another cluster had taken made every node exit after a power loss.
- **Cause:** One foreign answer decided while the other addresses were silent. An empty node joined the first that answered.
- **Fix:** Answers are counted, as docs/placement.md describes, and addresses of removed nodes are ignored. An empty node that reaches only the other cluster still joins it. No fix exists: it stores no cluster ID, and sees what a node sees that reaches one `--join` address of its own cluster.
- **Tests:** `TestReusedJoinAddressStopsNoNode`; `TestEmptyNodeThatReachesOnlyAnotherClusterWaits` is an expected failure.
- **Cost:** A join takes up to 1 s longer beside a silent `--join` address.
- **Resolution:** Closed in format version 4 ([design](../cluster-identity.md)). An empty node joins only the cluster of `--cluster-id` or of a majority of its `--join` list. `TestEmptyNodeThatReachesOnlyAnotherClusterWaits`.
