# operations-12: move to full node

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** A new node whose disk filled during its first moves could not be removed.
- **Cause:** A move replaced only a target that was down.
- **Fix:** A full or draining node that is not current is replaced too. Without another target, the replica returns to its source.
- **Tests:** `TestMoveToFullOrDrainingTargetIsAbandoned`.
- **Cost:** A node that is too small, and is not removed, can be tried again every 2 minutes.
