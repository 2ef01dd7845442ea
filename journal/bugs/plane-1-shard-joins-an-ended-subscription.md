# plane-1: a follower with prefixes stopped on some shards after a restart of all nodes

- **Found by:** its author, and independently by the [model check](../data-plane-testing.md). There three followers stopped, in two of the first three runs. Never released.
- **Symptom:** Some shards got no further batch on a healthy, idle cluster. No heartbeat called them current.
- **Cause:** A follower with prefixes on more than 16 shards repeats a failed join. When every stream had failed, a shard could join the subscription that was being ended, whose requests are dropped.
- **Fix:** The follower forgets a subscription before it moves the shards out of it.
- **Test:** `TestShardsOfAnEndedSubscriptionJoinANewOne`. The checker's default of 8 shards never reaches that path.
