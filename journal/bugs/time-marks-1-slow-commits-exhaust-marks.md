# time-marks-1: slow commits exhaust a shard's time marks (open)

- **Found by:** an independent tester (a model), by reading. Reproduced in virtual time.
- **Symptom:** After 4,196 commits of a second each, a time 70 minutes ago gets `resnapshot` under a retention of 24 hours. No answer is wrong.
- **Cause:** The shard clock loses time during each slow commit, so each second needs a mark, and a shard keeps 4,096.
- **Considered:** A day of marks is 86,400, or 1.4 MB of memory per shard, and all of them are part of the state that each flush writes, on the disk that is slow already. Merging marks would change the root of a past second. A fix needs the times in the history's root records, which is a new storage format.
- **Test:** `TestSlowCommitsKeepTheTimesOfTheRetentionPeriod`, an expected failure.
