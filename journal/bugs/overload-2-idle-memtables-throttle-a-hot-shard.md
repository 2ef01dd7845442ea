# overload-2: idle shards' memtables throttle a hot shard (open)

- **Found by:** an independent tester of overload (a model).
- **Symptom:** On an otherwise idle cluster, one shard accepted 6,300 of 20,000 writes/s.
- **Cause:** Only a store that publishes flushes for the memtable budget, but the memtables of idle stores count toward the throttle.
- **Fix:** Not attempted yet.
- **Test:** `TestIdleMemtablesDoNotKeepThrottlingAnotherStore` in `internal/storage/history` expects the failure.
