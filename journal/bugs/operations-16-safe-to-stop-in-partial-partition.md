# operations-16: `safe-to-stop` in partial partition

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** `safe-to-stop` approved the only node that connected the other two.
- **Cause:** It used only each leader's view of its followers.
- **Fix:** Each remaining node dials the others, and one must be connected to a quorum in both directions. Nodes of earlier releases do not dial, so a link between two of them is unchecked.
- **Tests:** `TestSafeToStopRefusesTheOnlyConnectingNode`.
- **Cost:** One connection per ordered pair of remaining peers, and up to 1 s more beside a silent node.
