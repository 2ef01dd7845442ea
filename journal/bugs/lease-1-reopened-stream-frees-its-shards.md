# lease-1: a reopened stream passed its shards on while its consumer still applied their batches

- **Found by:** an independent tester of groups (a model), on real processes.
- **Symptom:** Member A of an exclusive group had four unconfirmed snapshots, and B waited for two of those shards. A's node stopped, and A reconnected as an `EventSource` does. B got both shards at once.
- **Cause:** A join with the same member ID freed all leases, as a proof that the former process had stopped. That holds for the process, but a consumer with deferred confirmation outlives it.
- **Options:** Asking the consumer to finish its batches before it reopens fails for `EventSource`, which reconnects by itself. Keeping the old leases until their confirmation blocks for good, since the batches in flight are lost.
- **Fix:** Such a process inherits the shards. It keeps each until it has repeated a change, whose confirmation then covers the earlier leases, or has caught up without one.
- **Tests:** `TestReopenedStream*`. `TestCopyEndsEqualToTheRoot/reopened` failed 2 of 600 seeds before.
- **Limit:** The consumer must apply the batches of a shard in the order of their arrival, also across streams.
