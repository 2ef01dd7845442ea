# tgroups-3: An overlapping restart ended the hold of another process

- **Found by:** An independent tester of consumer groups and holds (a model).
- **Symptom:** Processes A and B had one held name and separate cursors. A stopped, and C started from B's cursors while B still ran. A's cursor expired within the hold's limit.
- **Cause:** The search for the predecessor of a first report ([connectors-2](connectors-2-hold-of-several-processes.md)) assumed that it had stopped. If A and B were both
  candidates, their ranges were joined under B's ID, and B's next report replaced both. If B had already reported later cursors, A was the only candidate and was removed.
- **Fix:** A report never replaces a joined record. A first report removes nobody if another reporter may have passed through its generations; a record keeps the lowest sum of
  its reporter's generations to rule that out.
- **Tests:** `TestOverlappingRestartKeepsTheHoldOfAnotherProcess`; `TestRestartsOfOneProcessHoldNothingExtra` guards the usual case.
- **Cost:** Where several processes share a name, a restart usually keeps the roots at which that process stopped, up to the limit. One more field per reporter, which earlier
  releases ignore.
- **Resolution:** The tests were deleted in the change to [slots](../slots.md).
