# guards-8: Shard lists were outside the budget

- **Found by:** an independent tester of limits (a model).
- **Symptom:** 8,000 concurrent lists of 512 shards took a node beyond twice its memory limit.
- **Cause:** A list starts one read per shard, and reserved nothing.
- **Fix:** It reserves 4 KiB per shard.
- **Test:** `TestShardListNeedsRoomInTheBudget`.
- **Cost and limits:** In that burst, 3,655 calls got `overloaded` after 5 s.
- **Beside a catch-up storm:** an independent tester of the memory fixes (a model) saw that refusal for a list of 512 shards beside 580 slow follows (tguard-5). It is the documented answer, and a retry succeeds once the budget has room.
