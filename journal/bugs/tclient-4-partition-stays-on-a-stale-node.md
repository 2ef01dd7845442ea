# tclient-4: a Python or TypeScript follower of a partition never leaves a node that is cut off

- **Found by** an independent model tester, on real processes.
- **Symptom:** with `partition=(0, 2)` and the whole cursor table, an acknowledged write had not arrived after 60 s.
- **Cause:** a node is left once most shards are stale, and every loaded cursor counted as a shard, selected or not.
- **Fix:** only the shards of `shards` or `partition` count.
- **Rejected:** leaving for any stale shard would keep restarting the follow while one shard is unavailable everywhere. Dropping the other cursors would hide those of another cluster from the node.
- **Cost:** none.
- **Test:** `TestFollowerOfSomeShardsLeavesAStaleNode`.
