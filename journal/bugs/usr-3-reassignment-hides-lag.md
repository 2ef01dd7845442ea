# usr-3: after a reassignment, heartbeats omitted stale shards

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** When a member joined, the kept shards of a slow member left its stale list, although their last batch had `CaughtUp` and they were 12 s behind.
- **Cause:** Each assignment gets a new follower, which lists a lagging shard only once it has seen that shard catch up. So does each cluster that replaces another.
- **Fix:** The followers of one `Follow` call pass on which shards have been current, and since when each is behind.
- **Test:** `TestMemberListsAKeptShardThatFallsBehindAfterAReassignment`.
- **Cost:** A regained shard is listed until it has caught up.
