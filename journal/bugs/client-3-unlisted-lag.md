# client-3: heartbeats omitted shards that were 9 s behind

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** With 128 shards and a handler of 60 ms, 86 of 100 heartbeats omitted a lagging shard.
- **Cause:** Each batch restarted the shard's lag, however long its page had waited.
- **Fix:** The lag counts from when the first doorbell after the stored diff left its relay. `Watch` recomputes a heartbeat that expired during its handler. The
  same case now has at most 1.3 s of unlisted lag.
- **Test:** `TestFollowListsAShardWhosePageWaitedForTheHandler`, `TestWatchHeartbeatAfterASlowHandlerListsTheChangedShard`.
- **Cost and limits:** Up to 8 marks per followed shard. The lag can be overstated by the duration of a handler.
