# time-marks-1: slow commits exhaust a shard's time marks (open)

- **Found by:** an independent tester (a model), by reading. Reproduced in virtual time.
- **Symptom:** After 4,196 commits of a second each, a time 70 minutes ago gets `resnapshot` under a retention of 24 hours. No answer is wrong.
- **Cause:** The shard clock loses time during each slow commit, so each second needs a mark, and a shard keeps 4,096.
- **Considered:** A day of marks is 86,400, or 1.4 MB of memory per shard, and all of them are part of the state that each flush writes, on the disk that is slow already. Merging marks would change the root of a past second. A fix needs the times in the history's root records, which is a new storage format.
- **Tried:** A limit of 131,072 marks makes the time resolve after 20,000 such commits, with one mark per second. Each takes 4.0 bytes of the flushed state, and 19 of memory.
  For a day that is 346 KB per flush and 1.6 MB per shard, or 830 MB on a node with 512 shards, outside its memory budget. It was not kept: a slow disk would then endanger the node, whereas now one kind of read is refused.
- **Test:** `TestSlowCommitsKeepTheTimesOfTheRetentionPeriod`, an expected failure.
