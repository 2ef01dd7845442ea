# rec3-3: a heartbeat omitted stale shards after a pause

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After its node was paused for 4 s, a follow's first heartbeat listed no shard, although writes of 3 s earlier had not been sent; in 4 of 30 rounds.
- **Cause:** The follower noticed an outage only if it took a heartbeat during it. After a pause, a fresh frame can come first.
- **Fix:** Before it applies a frame, the hub records the shards whose confirmation has lapsed. The next heartbeat treats them as it does after an outage that it saw.
- **Test:** `TestFollowListsAShardAfterAnOutageBetweenTwoHeartbeats`.
- **Cost:** One comparison of bit sets per frame.
