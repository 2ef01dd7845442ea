# record-1: a reconnect reset the write-back depth

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** A loop that reopened its watch every 10 doorbells made 200 write-backs without `write_loop`.
- **Cause:** Each hop kept depths by a local version, so a new stream got the minimum over all history.
- **Fix:** Depth marks are keyed by generation. Feeds and frames carry the shard's marks, and the client selects those after its cursor. Pushes and a follow's
  empty first batch use the same marks.
- **Test:** `TestResumedConsumerGetsTheMinimumDepthSinceItsCursor`.
- **Cost and limits:** A few bytes per doorbell whose last write was a write-back. From format version 3 the marks survive a restart
  ([K27](K27-loop-beside-outside-writes.md)). A hop through an earlier release keeps the old behaviour.
