# vpoll-3: an evicted member with `wait=0` mostly gets empty responses

- **Found by** an independent model tester of the fixes of `Poll`. Keeping memberships across evictions caused it; no release has it.
- **Symptom:** with 130 other polls between a member's polls, 9 of its 12 responses had no change, although both shards had one.
- **Cause:** only a new session waited for its pages. An evicted one waited 2 ms, its page arrived later, and the next eviction dropped that.
- **Fix:** the poll after an eviction has a first round too, which ends once the follower has no backlog. 0 of 12 responses were then empty. Waiting for a batch of every shard was rejected: a follower that held no page does not restart, so its idle shards send none.
- **Cost:** like a first poll, it may take a second more than `wait`, for example on a node that is cut off.
- **Test:** `TestEvictedMemberGetsItsChangesWithoutWait`. Its first version passed on the old code, with values of 20 kB and no network delay.
