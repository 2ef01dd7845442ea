# tcore-1: `cluster recover` dated the loss too late after a clock correction

- **Found by:** an independent tester of this round (a model).
- **Symptom:** The reported start of the loss was over 9 minutes after the first lost write.
- **Cause:** The time was the wall clock at the process's start plus monotonic time.
- **Fix:** It is the present wall clock minus the age. A survivor whose clock is still wrong reports its own time.
- **Tests:** `TestRecoverDatesTheLossByTheCorrectedClock`.
