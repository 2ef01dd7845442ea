# K23 (open): the latest roots are late after a restart of every node under load

- **Found by:** the project's benchmarks on separate machines (a model).
- **Symptom:** At 300,000 writes/s the latest roots took 2.5 to 5.4 s. After a burst of 2 million writes, nodes of one core take 2.6 to 3.6 s.
- **Cause:** A replica applies the changes since its last checkpoint again, which are up to about 14 s of writes. [The timelines](../restart-time.md) have the phases. The three starts that took 1.9 to 2.9 s before their first log line are still unexplained.
- **Fix:** Partial. An idle replica now [checkpoints a burst](restart-1-burst-without-checkpoint.md) and flushes old writes. With 512 shards on 4 cores, a recorded history that had missed the bound now met it, in one run. Small trees now get checkpoints, and replays yield to elections.
  In [`storm` at 300,000 writes/s](../restart-time.md#small-shards-in-a-storm), 3,000 consumers had the latest roots after 3.3, 3.5 and 5.3 s.
  The first election now [waits for the node that has opened the store](../restart-storm.md), which `TestPreferredNodeThatRestartsLateWinsOverUnopenedReplicas` shows. At a tenth of that size the roots take 1.6 to 2.0 s, as before.
- **Test:** `TestLatestRootArrivesWithinTwoSecondsOfARestartAfterABurst`, an expected failure that showed in 4 runs of 4.
