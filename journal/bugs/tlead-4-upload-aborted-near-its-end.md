# tlead-4: below 400 kbit/s an upload was aborted near its end

- **Found by:** an independent tester of the fixes of the Go client (a model).
- **Symptom:** A put of 400 kB over 384 kbit/s ended with `outcome_unknown` after three whole uploads.
- **Cause:** Progress counted in steps of 16 KiB, and not in the last 16 KiB, so two steps had to fit in the silence limit.
- **Fix:** A backlog of 16 KiB is followed to its end, in steps of 2 KiB.
- **Test:** `TestSlowUploadAdvancesUntilItsLastBytes`.
- **Cost:** None measured. A step must still arrive within 0.7 s.
