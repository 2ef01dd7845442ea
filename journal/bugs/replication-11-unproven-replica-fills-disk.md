# replication-11: a replica that waited after a reboot filled its disk

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** the node's log grew until none of its shards could store anything.
- **Cause:** `truncateLogs` skipped a replica that took no part in Raft, so its oldest entry kept every later file.
- **Fix:** under space pressure such a replica releases its flushed entries like any other.
- **Test:** `TestUnprovenReplicaReleasesFlushedEntriesOnALowDisk`.
- **Remains:** a replica truncates nothing while it receives a snapshot.
