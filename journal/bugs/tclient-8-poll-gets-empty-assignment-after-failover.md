# tclient-8: a polling member got an empty assignment when its node, the metadata leader, stopped

- **Found by:** an independent tester of the language clients (a model).
- **Symptom:** The only member of a group got an empty assignment, dropped its copy, reported itself current for 4 s, and then got new snapshots.
- **Cause:** A session on another node claims no shards, so the new coordinator waits for claims, and assigns none meanwhile.
- **Fix:** A session reports no empty first assignment while the coordinator calls it incomplete, and its responses lack `caught_up`.
- **Remains:** The shards stay unread for those 4 s. A poll cannot claim the shards of its cursors, since a member may pass those of the whole group. The coordinator cannot stop waiting once the recorded number of members has returned, since that is up to 10 s old.
- **Test:** `TestMemberGetsNoEmptyAssignmentWhenItsNodeStops` in the simulation.
