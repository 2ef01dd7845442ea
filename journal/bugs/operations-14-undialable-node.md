# operations-14: undialable node

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** A node that nothing could dial got replicas and roles, blocked a repair, and could not be removed.
- **Cause:** Liveness came from the node's own heartbeats, and nothing measured a move's progress.
- **Fix:** The metadata leader dials relays and lagging nodes that no group's leader reaches, and treats failures like silence. A move whose target has had no contact with its leader for 30 s is abandoned.
- **Tests:** `TestUndialableNodeBlocksNeitherRepairNorRemoval`, `TestMoveToTargetThatItsLeaderCannotReachIsAbandoned`.
- **Cost:** The target of a stalled move receives no replicas for 2 minutes.
