# overload-2: idle shards' memtables throttle a hot shard

- **Found by:** an independent tester of overload (a model).
- **Symptom:** After 820 MiB of compressible values in the order of their tags, another shard of the idle cluster accepted 6,300 of 20,000 writes/s. A rerun before the fix accepted 4,625, and 91,901 writes failed.
- **Cause:** Only a store that published flushed for the memtable budget, but the memtables of idle stores count toward the throttle. The compressed log was too short to force their flush.
- **Fix:** A replica's periodic maintenance now applies the same rule as a publish: while the budget is exceeded, a store above one to two shares flushes. Of equal stores at most the budget then remains, and the throttle starts at 1.5 times that.
  Leaving idle memtables out of the throttle was rejected, since nothing would bound their memory. So was a flush after an idle time, which writes small files without need.
- **Result:** The tester's case accepts 20,000 of 20,000 writes/s, the slowest in 111 ms. Its control took 92 ms. One run each.
- **Cost:** A few atomic loads per replica and tick.
- **Test:** `TestIdleMemtablesDoNotKeepThrottlingAnotherStore` in `internal/storage/history`.
