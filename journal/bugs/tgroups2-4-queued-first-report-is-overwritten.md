# tgroups2-4: a later report overwrote a queued first report

- **Found by:** an independent tester of the fixes of consumer groups (a model). The fix of [connectors-2](connectors-2-hold-of-several-processes.md) caused it.
- **Symptom:** After a held consumer had restarted, the hold kept the roots at which its predecessor had stopped. That cost only disk space.
- **Cause:** A node queued one report per process. Only the first identifies the predecessor, and the second, about a second later, replaced it unless a heartbeat had delivered it. A heartbeat also listed the reports in random order, so a predecessor's last report could follow its successor's first.
- **Fix:** A node queues a process's first report beside its latest, and sends reports oldest first. The leader never takes a later report for older than the first one. Since a first report can now be delayed for longer, it replaces nobody if a possible successor has reported since, however often ([cons-11](cons-11-first-report-drops-other-process.md)).
- **Test:** `TestQueuedReportsOfRestartedProcessesArriveInOrder`, `TestDelayedReportReplacesTheFirstOfItsReporter`, `TestFirstReportKeepsTheHoldOfAnotherProcess`. On three nodes, a consumer restarted while two were down. Its predecessor's cursor stayed held before the fix, and expired with it.
- **Cost:** Up to two queued reports per process.
- **Through different nodes:** If the later report reached the leader first, the leader discarded the first as outdated. A record now says whether its reporter's first report is missing, and that report then has, once, the effect that it would have had just before the later one. `TestOvertakenFirstReportEndsTheHoldOfItsPredecessor` shows it; it was not run on real processes. It costs one flag per record, which earlier releases ignore.
- **Resolution:** The tests were deleted in the change to [slots](../slots.md).
