# A history fetch that outlasted the retention never ended

- **Found by:** a lead from the tests of the repair (a model).
- **Symptom:** With a retention of 1 s, `--repair-rate 1MiB` and 1.6 MiB/s of writes, every attempt of a new replica failed with `root is not retained`: five times in the 100 s observed.
- **Cause:** Each round continues from the last one's root, which every replica had discarded meanwhile.
- **Fix:** The replica keeps its own history from the start of an attempt, unless its disk is low. Clients still see it expire. The same case ended within 48 s.
- **Test:** `TestPinnedHistoryOutlastsItsExpiryUntilTheDiskIsLow`.
- **Cost:** Expired history stays on that node until the attempt ends.
