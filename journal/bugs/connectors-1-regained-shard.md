# connectors-1: A regained shard continued without a snapshot

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** An in-memory member dropped a shard in `OnAssign`, got it back a moment later, and lacked its unchanged records for good.
- **Cause:** The answer to a heartbeat that still listed the released shard granted it again, so its cursor was never deleted. With stored cursors the same race reused an
  ended lease.
- **Fix:** A shard that is released while a heartbeat is in flight stays released until a heartbeat has omitted it.
- **Test:** `TestShardReleasedDuringHeartbeatReturnsWithoutCursor`.
- **Cost:** One more round trip in that race.
