# tcore-4 and tcore-6: `status` and `safe-to-stop` answered from an outdated state

- **Found by:** an independent tester of this round (a model).
- **Symptom:** A node that restarted during `cluster switchover` made it report an early success or a reversal (tcore-4). A cut-off node that had missed a switchover called the whole primary site safe to stop (tcore-6).
- **Cause:** Both requests evaluated fresh reports against the node's own placement, however old. `safe-to-stop` also took a silent node for one without replicas.
- **Fix:** If a report has a later metadata version, the node fetches that state first, or fails with `unavailable`. A silent node is safe to stop only if the metadata leader has answered.
  A version check in the command line was rejected, because `status --check` and other callers of the API would have stayed wrong.
- **Cost:** `safe-to-stop` also polls the metadata voters, and refuses a silent node while the metadata group has no leader.
- **Tests:** `TestStatusAfterAMissedSwitchover` and `TestSafeToStopAfterAMissedSwitchover`.
