# K6: leaderless gauge and cursor age

- **Found by** the developers.
- **Symptom:** Most shards counted as leaderless just after the metadata leader changed. `consumer list` understates a cursor's age after slow commits.
- **Cause:** The gauges treated a missing report as a node that is down; `status` itself polls such nodes, and was right with 20 nodes. The age follows the shard clock, which must stop during a slow commit so that no root expires early.
- **Fix:** A new leader publishes cluster gauges once all nodes have reported, or after 5 s. Each replica records where the shard clock fell behind its own monotonic time, and adds that to the age in a page, to within 0.1 s.
- **Open:** A replica knows nothing of the time that the clock lost before its process started. No monotonic clock spans a restart, and a wall clock can step, which would report a lag that never existed.
- **Tried and undone:** In format version 3 a leader put the clock's lost time into its next entry, and the shard state kept those pauses. After 12 s without a quorum and a restart of all nodes, a cursor of about 18.5 s was listed with 17.3 s instead of 5.4 s. But it listed valid cursors as expired ([theld-1](theld-1-late-commit-overstates-an-age.md)), and still missed an outage of every replica.
- **Tests:** `TestNewMetadataLeaderReportsNoLeaderlessShards`, `TestCursorAgeIncludesSlowCommits`, `TestClockLossesDateEachStamp`; expected failure: `TestCursorAgeIncludesSlowCommitsBeforeARestart`.
- **Cost:** At most 16 KiB per replica.
- **Resolution:** Closed by [slots](../slots.md). A replica reports the age of a stamp from before its start as unknown, and the lag is then the time since the slot was last current. `TestAgeOfAStampFromBeforeARestartIsUnknown`, `TestCursorOfUnknownAgeLagsSinceItsSlotWasCurrent`.
