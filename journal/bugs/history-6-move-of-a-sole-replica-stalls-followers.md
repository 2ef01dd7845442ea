# history-6: with one replica, a move stalled followers for 5 s

- **Found by:** an independent tester of history (a model).
- **Symptom:** During `node drain` with `--replicas 1`, changes took 5.0 to 5.2 s.
- **Cause:** When pushes ended, the next replica became the shard's fallback for 5 s. That was the same node, which had lost the shard.
- **Fix:** A sole replica gets no fallback. Changes then took at most 0.2 s.
- **Test:** `TestFollowerLeavesAFallbackReplicaThatHasLostItsShard`.
- **Cost:** None.
