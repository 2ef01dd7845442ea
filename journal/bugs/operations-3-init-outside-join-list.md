# operations-3: init outside join list

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** `cluster init` against a node outside the `--join` list founded a cluster that nobody joined.
- **Cause:** Nodes look for a cluster only at their `--join` addresses.
- **Fix:** Such a node passes the request to its first `--join` node.
- **Tests:** `TestInitOutsideJoinListFoundsOneCluster`.
