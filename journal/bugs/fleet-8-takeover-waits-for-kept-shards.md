# fleet-8: a takeover waited for the kept shards' empty batches

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** With 8 members, 512 shards and a handler of 40 ms, a killed member's shards were read after 3.1 to 4.9 s, beside 448 empty batches.
- **Cause:** As in [fleet-2](fleet-2-restarts-starve-kept-shards.md).
- **Fix:** The same. The takeover then took 1.9 to 2.3 s, without an empty batch of a kept shard.
- **Test:** `TestAssignmentLeavesKeptShardsRunning`.
- **Cost:** As in fleet-2.
