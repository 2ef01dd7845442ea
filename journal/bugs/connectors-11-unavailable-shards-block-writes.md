# connectors-11: writes to unavailable shards blocked those to others

- **Found by:** an independent tester of each of the connectors and earlier testers' leads (leads-8) (a model).
- **Symptom:** small writes to shards with a quorum took over 9 s through a gateway, or failed in the Go client.
- **Cause:** four unavailable shards filled the client's 64 MiB.
- **Fix:** each shard has its share of a reserve of 16 MiB, and an idle shard without failures may take one write of any size from another 16 MiB.
- **Test:** `TestUnavailableShardsLeaveBufferRoomForOthers`.
- **Cost:** about 32 MiB more per client when its buffer is full.
