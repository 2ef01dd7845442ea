# leads-2: a returning replica deleted its history

- **Found by:** an independent tester who followed earlier leads (a model).
- **Symptom:** a replica took a partial peer's state while the complete peer restarted. After that peer lost its disk, recent roots were gone.
- **Cause:** the snapshot replaced the replica's files, and reset a log whose unflushed entries linked those files to the partial peer's history.
- **Fix:** the replica first flushes the roots in its log, so the partial peer can continue them. If a gap remains, the files are retired. Retiring alone did not pass the reproduction, nor did a plain flush request, which waits for a publish point. Waiting for the absent peer would stop a live majority.
- **Test:** `TestReturningReplicaFlushesItsLogBeforeASnapshot`.
- **Cost:** one more opening and replay of the shard before a snapshot.
