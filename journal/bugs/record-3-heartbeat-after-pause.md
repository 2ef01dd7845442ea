# record-3: heartbeats after a pause listed no stale shard

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** A node that was paused and cut off for 10 s then sent heartbeats without stale shards.
- **Cause:** A confirmation ended only with a frame or 9 ticks, and a pause counts as one tick.
- **Fix:** A confirmation expires 1.5 s after its frame was built, which is checked at each use. The gateway discards a heartbeat that has waited as long.
- **Test:** `TestConfirmationExpiresWithoutAFrameOrTick`, `TestHeartbeatHasItsTimeAndExpiresBehindABlockedSend`.
