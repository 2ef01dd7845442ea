# follow-3: heartbeats omitted a shard that was 9 s behind

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** With 128 shards and a handler of 60 ms, a fifth of the heartbeats omitted a lagging shard.
- **Cause:** The first push of a join deleted the shard's lag marks.
- **Fix:** See [client-3](client-3-unlisted-lag.md#a-regression-through-pushes), which this is a second report of.
- **Test:** `TestFirstPushKeepsTheLagOfEarlierDoorbells`, `TestPushesDiscardedDuringAHandlerCallKeepTheirLag`.
- **Cost:** None.
