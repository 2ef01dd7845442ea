# K20: A paused member without `keep_alive` keeps its shards (open)

- **Found by:** A developer of the project (a model), from the design; an independent tester (a model) reproduced it.
- **Symptom:** No other member got the shards of a stopped HTTP member.
- **Cause:** The node renews the lease, and the member's kernel keeps acknowledging.
- **Fix:** None. An event stream carries nothing from the member's process, so a node cannot tell it from a slow reader. Requiring `keep_alive` would leave released
  consumers without shards. HTTP/2 pings could cover gRPC; that was not built.
- **Test:** `TestPausedStreamWithoutKeepAliveLosesItsShards`.
