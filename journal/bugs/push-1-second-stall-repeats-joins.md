# push-1: a stall made a few shards join twice

- **Found by:** `TestStallsCostAPrefixFollowerAtMostOneJoinPerShard`, in 3 of 10 seeds.
- **Symptom:** After all nodes paused for 3 s, a follower of 20 shards joined 21 to 26 times instead of 20. Its copy stayed exact.
- **Causes,** from a trace of every join and end:
  1. A node without subscriptions had no timer in its push loop, and so did not notice its own stall. It ended the first joiners of its followers at once, since their confirmations were 3 s old.
     An earlier stall mattered only because it had left one node without subscriptions.
  2. The one shard that keeps its doorbells can be known to be behind during the stall. It then joined each paused replica in turn, and those counted the joins when they resumed.
  3. After a pause of the follower, a shard joined a stream that was about to end for its age, like the one that it had left.
- **Fix:** The idle loop sweeps every 100 ms, on the grid that Raft's heartbeats already wake the process for. A sparse follower defers a join while that node's heartbeat or probe is overdue.
- **Rejected:** Counting the first sweep after an idle period as the end of a stall. A follower that is really late would then keep each joiner for a second.
- **Result:** The test has its original limits. Seeds that fail: 3 of 12 before, 5 of 45 with the first fix alone, 0 of 120 with both. `TestStallOfANodeWithoutSubscriptionsExcusesItsFollowers` fails without the first.
- **Wrong guesses:** That no extra join was sent to a paused node, which held only for the seeds that were logged. That they were returns from the fallback: those take 30 s or more.
- **What remains:** Nothing shows that a node without a stream is paused, so the shard of cause 2 can still try one such node. No seed has done that.
