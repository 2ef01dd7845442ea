# record-7: a resumed watch got too high a depth

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** An outside write followed by one of depth 32 gave a resumed watch depth 32, so its first write-back was refused.
- **Cause:** The client's hub kept only the last frame's depth, and gave it to every new subscription.
- **Fix:** The hub keeps each shard's depth marks by generation, as for [record-1](record-1-depth-reset.md).
- **Test:** `TestResumedConsumerGetsTheMinimumDepthSinceItsCursor`.
