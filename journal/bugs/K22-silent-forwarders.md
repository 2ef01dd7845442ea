# K22: silent forwarders

- **Found by** the developers.
- **Symptom:** A healthy node behind three silent forwarders counted as down. A leader that is cut off from the metadata group was also thought to undo a move.
- **Cause:** Passing three forwarders takes longer than the liveness timeout. The second part did not apply: a group's configuration carries the placement of its last change.
- **Fix:** The planner allows a forwarded node one hedge delay per forwarder.
- **Tests:** `TestNodeWithThreeSilentForwardersIsNotDown`, `TestLeaderWithOldPlacementDoesNotUndoMove`.
- **Cost:** A move to such a node that has died is abandoned 5.25 s later.
