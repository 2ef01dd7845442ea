# planted-2: `leftover_marker` ended before the restored disk had committed a write

- **Found by:** CI at 33% steal time, in which `TestCheckFindsPlantedBugs/leftover_marker_trusted` failed.
- **Symptom:** Shard 4 went from position (2, 625) back to (1, 607). Seven verdicts were violated, but `writes_durable` and `roots_committed`, which the test expects, held.
- **Cause:** The fault's phases lasted for drawn times, and the median write took over 300 ms. The restored replicas served the old root for about 6 s, and no client saw them commit a write. The current replica then returned, and its state replaced theirs. Every root had thus been committed, and the final contents were complete. No read of the current roots fell into those 6 s; scans and followers reported the stale root. The run's history was not kept, so this is inferred from its report.
- **Fix:** With `Options.CommitTimeout`, `leftover_marker` waits for the target's recovery. It and `old_disk_election` wait for 100 acknowledged writes per affected shard, before the restore and after it. Only the test of planted bugs on real processes sets the option: a correct cluster would always reach the second timeout, and virtual time has no slow machine. The step `planted` starts after `build`. The test's assertions and seed are unchanged.
- **Test:** `TestCheckFindsPlantedBugs`. The failure itself did not recur in 2 runs before the fix.
- **Remains:** A run's duration includes its fault-free start, so a slow machine injects a single fault. `stale_read`, `generation_reset` and `retry_applied_twice` need an election or a retry within that fault's drawn time.
