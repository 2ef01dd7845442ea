# client-3: heartbeats omitted shards that were 9 s behind

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** With 128 shards and a handler of 60 ms, 86 of 100 heartbeats omitted a lagging shard.
- **Cause:** Each batch restarted the shard's lag, however long its page had waited.
- **Fix:** The lag counts from when the first doorbell after the stored diff left its relay. `Watch` recomputes a heartbeat that expired during its handler. The
  same case now has at most 1.3 s of unlisted lag.
- **Test:** `TestFollowListsAShardWhosePageWaitedForTheHandler`, `TestWatchHeartbeatAfterASlowHandlerListsTheChangedShard`.
- **Cost and limits:** Up to 8 marks per followed shard. The lag can be overstated by the duration of a handler.

## A regression through pushes

The tester's script failed again before the release of format version 4: 23 of 97 and 19 of 99 heartbeats omitted a shard, with up to 9.5 s of unlisted lag. The copies were exact.

- **Cause:** A shard joins a subscription when the handler gets its page. The first push deleted the marks, and counted as a change of that moment, although it had the changes of all the
  doorbells that had rung while the page waited. The test above runs without pushes. Reading the code showed a second gap: pushes that are discarded during a handler call lost their time when it returned.
- **Fix:** The first push lowers the marks to its generation, so they end when it is stored. Discarded pushes pass their time to the end of the call. The script then had at most 1.5 s of unlisted lag, in two runs.
  The two changes were not measured apart on real nodes.
- **Tests:** `TestFirstPushKeepsTheLagOfEarlierDoorbells`, `TestPushesDiscardedDuringAHandlerCallKeepTheirLag`.
