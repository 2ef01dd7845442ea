# K20: A paused member without `keep_alive` keeps its shards

- **Found by:** A developer of the project (a model), from the design; an independent tester (a model) reproduced it.
- **Symptom:** No other member got the shards of a stopped HTTP member.
- **Cause:** The node renews the lease, and the member's kernel keeps acknowledging.
- **Fix:** None. An event stream carries nothing from the member's process, so a node cannot tell it from a slow reader. Requiring `keep_alive` would leave released
  consumers without shards. HTTP/1.1 has no ping. The gRPC library pings either all of a server's connections or none, so a timeout of 2 s would also disconnect every other
  client that pauses that long, and it would not find a hung handler. Nothing tells that from a slow one, whose shards must not move on every batch.
- **Test:** `TestPausedStreamWithoutKeepAliveLosesItsShards`.
- **Resolution:** A member loses its shards after 5 minutes in one handler call or without a due confirmation, which no healthy batch takes.
  An [exclusive](../stored-cursors.md) shard never passes on by time. Tests: `TestStalledMemberLosesItsShardsUnlessTheyAreExclusive`, as a unit test and in the simulation.
