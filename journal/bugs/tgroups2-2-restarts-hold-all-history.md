# tgroups2-2: restarts beside a process with the same name hold all history

- **Found by:** an independent tester of the fixes of consumer groups (a model).
- **Symptom:** Two processes shared a held name, and one kept restarting. On three nodes, the fourth restart made the roots between the first two diffable past the retention, and each further one added the next interval. It costs disk space, up to the hold's limit; no answer is wrong.
- **Cause:** The other process has passed through the cursors of each restart, so the predecessor is not removed ([tgroups-3](tgroups-3-overlapping-restart-ends-hold.md)). Each restart leaves a range, and `mergeRanges` joins the oldest beyond four.
- **Fix:** None. The same reports result if each new process starts from the cursors of the running one, and each stopped one returns later, so every range may be needed. Telling these apart needs an identity that the consumer stores with its cursors, which is a new interface; a distinct name already is one.
- **Tried:** Removing the predecessor in spite of `mayHavePassed` passes the test below, but releases a needed cursor in `TestOverlappingRestartKeepsTheHoldOfAnotherProcess`. More ranges were not tried: every log entry of the shard carries them, and any bound only postpones the join.
- **Test:** `TestRestartsBesideAnotherProcessHoldNoHistoryBetweenThem`, an expected failure.
- **Cost:** None.
- **Resolution:** Closed by [slots](../slots.md). A restart reuses its slot. `TestRestartsBesideAnotherProcessHoldNothingExtra`, `TestRestartsContinueTheSlotOfTheirCursors`.
