# move-2: a vote stayed on a dead target that had become the preferred leader

- **Found by:** a review of the fix of move-1 (a model). Only the planner's tests have shown it.
- **Symptom:** As in move-1, the metadata group kept four voters, one of them dead, if the move's target had led the group or had replaced its preferred leader.
- **Cause:** Only its position at the end of the desired nodes identifies a target, and the planner moves the preferred leader to the front.
- **Fix:** A promoted target that leads stays last until its move ends. In the metadata group and in shards, it replaces the preferred leader only if no other node can.
- **Test:** `TestMetadataMoveIsAbandonedAfterItsTargetWasTheLeader` and `TestMetadataMoveIsAbandonedAfterItsTargetWasTheLeastLoadedCandidate` fail without the fix. `TestMetadataMoveIsAbandonedAfterItsTargetWasTheOnlyCandidate` expects the remaining failure.
- **Cost:** If the target leads the metadata group for 2 s and the move has not ended, the leadership changes once more.

**Resolution.** The placement stores a move's targets (`target_node_ids`), so a target can be the preferred leader like any other node. `TestMetadataMoveIsAbandonedAfterItsTargetWasTheOnlyCandidate` is an ordinary test. See [joint consensus](../joint-consensus.md).
