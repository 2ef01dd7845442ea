# fleet-2: the restarts of one member starved another's kept shards

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** With 512 shards, a handler of 15 ms and a restart every 4 s, 6 of 16 writes to the healthy member's own shards had not arrived after 40 s.
- **Cause:** Each assignment started a new follower, which queued an empty batch for every shard, from the lowest.
- **Fix:** [One follower serves all assignments](../follower-pause.md). All 16 writes then arrived within 1.5 s.
- **Test:** `TestAssignmentLeavesKeptShardsRunning`, `TestKeptShardContinuesFromACursorThatAnotherMemberHasStored`.
- **Cost:** A kept shard gets no empty batch after an assignment. `TestMemberListsAKeptShardThatFallsBehindAfterAReassignment` relied on one, and now writes to the shard.
