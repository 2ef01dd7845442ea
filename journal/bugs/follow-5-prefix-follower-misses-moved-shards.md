# follow-5: a prefix follower was 4 s late after the cluster had grown

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** 12 of 64 shards took over 2 s to deliver a write.
- **Cause:** A failed join never refreshed the topology, so a shard asked its former replicas 20 times.
- **Fix:** Deferring a join refreshes the topology. That follows the second failure, or finding no replica up. The slowest write then took 0.34 s.
- **Test:** `TestSparseFollowerFindsAMovedShard`.
- **Cost:** At most one topology request per second and client while joins fail.
