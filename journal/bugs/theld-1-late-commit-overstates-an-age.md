# theld-1: `consumer list` showed a valid cursor as expired after a late commit

- **Found by:** an independent tester of the fixes of holds and cursor ages (a model). An attempt at [K6](K6-leaderless-gauge-and-cursor-age.md) caused it; no release has it.
- **Symptom:** A write committed 25 s late. The cursor that it superseded was then listed with a lag of 26 s instead of 1.3 s.
- **Cause:** The clock's pause was recorded at the stamp of the next entry, so it also counted for the root that had stayed current throughout it.
- **Tried:** Recording the pause `maxCountedCommitDelay` before the previous entry's stamp passed the tester's script. It left the pause out of the age of cursors that were superseded just before it, and two tests of the attempt failed.
- **Fix:** The attempt is undone. The understated age that it corrected affects no diff and no expiry.
- **Test:** `TestCursorAgeExcludesTheDelayOfTheCommitThatSupersedesIt`, which fails with the attempt.
- **Cost:** K6 stays open.
- **Resolution:** [K6](K6-leaderless-gauge-and-cursor-age.md) has since been closed.
