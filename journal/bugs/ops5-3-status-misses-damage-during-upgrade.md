# ops5-3: during an upgrade from 0.1.0, `status --check` passed beside a damaged replica

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** While a 0.1.0 node led the metadata group, `status --check` exited with 0 through an upgraded node whose repair kept failing. The manual also omitted that `node safe-to-stop` counts such a replica in format version 1.
- **Cause:** The node returned the leader's response unchanged, and 0.1.0 ignores the history, commit and health problems in the nodes' reports.
- **Fix:** If the response has no format version, the node polls the live nodes and adds those problems. It removes nothing from the response. `safe-to-stop` is unchanged, so the upgrade can finish.
- **Test:** `TestStatusOfFirstReleaseLeaderNamesADamagedReplica`, `TestStatusOfFirstReleaseLeaderNamesAnUnhealthyNode` and `TestStatusOfFirstReleaseLeaderInALargeClusterWithASilentNode`.
- **Cost:** Under a 0.1.0 leader, each `status` opens a connection to every live node and takes up to 2 s longer. For a node that does not answer in time, the leader's description stands.
  A 0.1.0 node that the command is pointed at still answers without these problems.
- **Resolution:** The tests were deleted in the change to [one protocol version](../one-protocol-version.md).
