# restart-1: a restart replayed a burst that had ended long before

- **Found by:** an independent benchmark run (a model).
- **Symptom:** With one shard of 3.9 million records and 586 writes/s, the latest root came 2.4 to 2.7 s after a restart of every node.
- **Timeline:** The log was read after 0.03 to 0.08 s. Opening the store took 2.2 s for 317,000 changes after 15 s without a write, and 2.8 s for 728,000 after 15 s at 600 writes/s. The log's tail took under 0.05 s.
- **Cause:** A checkpoint advanced only at a publish, by an amount that followed that publish. After a burst it took as long as light writes needed to drive it, and without writes it never began.
- **Fix:** A due checkpoint also advances at every Raft tick, at a pace that ends it in about 2 s while the disk keeps up. After bursts of 700,000 writes the two restarts took 0.11 and 0.31 s, against 1.8 and 2.7 s after bursts of 600,000 and 400,000.
- **Result:** With three nodes and the load on 4 cores, the original case took 0.25, 0.44 and 1.98 s. Three traced runs took 0.6 to 1.2 s and replayed no segment; the slow run has no timeline.
- **Test:** `TestEveryReplicaCheckpointsABurstAfterItsEnd`, which fails without the fix, and `TestBurstGetsACheckpointWithoutFurtherWrites`. `bench` now fails such a run: `TestLateLatestRootFailsTheRun`.
- **Cost and limits:** A large checkpoint is written sooner, and one more is written when writes stop. A restart within about 14 s of a burst still replays it, which is [K23](K23-restart-under-load.md).
