# replication-2: a low disk truncated entries that no replica had flushed

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** with all replicas damaged and 8% of each disk free, the last writes left every log, and the shard never opened again.
- **Cause:** under space pressure `truncateLogs` took a damaged replica's applied index for durable.
- **Fix:** no pressure truncates past the state machine's durable index.
- **Test:** `TestDamagedReplicasOnLowDisksKeepUnflushedEntries`.
- **Cost:** a replica that can be neither repaired nor rebuilt keeps its node's log growing, until the disk reserve refuses writes.
