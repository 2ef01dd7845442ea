# known-44: thousands of spread followers collapsed, and did not recover (partly fixed)

- **Found by:** the benchmark `peak --spread-displays`, with 10,000 consumers on 32 cores.
- **Symptom:** 3,380 of 100,000 writes/s. On 4 cores, 2,200 consumers lost nearly all their pushes for good.
- **Cause:** A client ended each push stream that was 5 s behind, also if its own process was the cause. The joins that followed kept the process more than 5 s behind. Probes and retries of joins had fixed times too,
  and roots that had aged by 30 s meanwhile needed a page each.
- **Fix:** A delay of the process ends no stream for up to 45 s, and extends probes and retries. A filter on many shards may join from an older root. See [the journal](../push-collapse.md), also for what remains.
- **Tests:** `TestDelayOfTheProcessKeepsItsPushStreamAndListsTheShardsAsStale`, `TestProbeOfAnOverloadedProcessWaitsForItsAnswer`, `TestSparseFilterJoinsFromARootThatAnOverloadHasAged`,
  `TestOverloadedProcessRetriesItsJoinsLessOften`, `TestRefusedShardReadsAPageBeforeItJoinsAgain`.
