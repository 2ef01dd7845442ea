# scale-1: consumers of a sparse cluster kept two connections per shard

- **Found by:** `bench large-cluster`, whose load process exceeded 20,000 descriptors when it restarted the zone.
- **Symptom:** With 40 nodes, 20 shards and 120 consumers, the process held 541 connections, against 358 in `8e7ec58`.
- **Cause:** Pushes moved to the leader, while pages still came from the first follower. A client with up to 16 streams closes none, so the connection of its snapshot stayed open.
  It was neither a leak nor the benchmark's scrapes, which keep no connection.
- **Fix:** With more nodes than shards, and more than 16, pushes come from the replica that serves the pages: 318 connections.
  Closing the idle page stream was rejected, because the peak at the start would remain, and every stall would reopen all of them. Pages from the leader would load the leader of a hot shard.
- **Test:** `TestPagesAndPushesShareAReplicaIfNodesOutnumberShards`.
- **Cost and limits:** Such a cluster's pushes wait for a follower to learn of the commit, and a stall can end them, as with `Zone`. Smaller clusters keep both connections.
