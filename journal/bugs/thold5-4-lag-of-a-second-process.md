# thold5-4: `consumer list` hid a stalled process behind another with its name

- **Found by:** an independent tester of the fixes of holds (a model).
- **Symptom:** The lag alternated between that of the two processes, such as `18s 0s 23s`. 46be621 does the same.
- **Cause:** `describeConsumer` read only the instance's latest report.
- **Fix:** It shows the largest lag among the reporters that are online.
- **What remains:** Processes that share a reporter ID still replace each other's reports: earlier clients, and `follow` into a pipe. Random IDs for the latter were not built, since each restart would leave a reporter that no successor replaces. A later tester also saw it with a paused process, with a pipe beside an HTTP stream, and under a leader of 46be621.
- **Test:** `TestInstanceHasTheLagOfItsSlowestRunningProcess`. `TestInstanceHasTheLagOfAStalledProcessWithASharedID` expects the remaining failure.
- **Cost:** The last lag of a stopped process can show for up to 30 s beside a running one.
- **Resolution:** Closed by [slots](../slots.md). Lag is per slot, also for a paused process, a pipe and a stream. `TestInstanceHasTheLagOfItsSlowestSlot`.
