# K6: leaderless gauge and cursor age

- **Found by** the developers.
- **Symptom:** Most shards counted as leaderless just after the metadata leader changed. `consumer list` understates a cursor's age after slow commits.
- **Cause:** The gauges treated a missing report as a node that is down; `status` itself polls such nodes, and was right with 20 nodes. The age follows the shard clock, which must stop during a slow commit so that no root expires early.
- **Fix:** A new leader publishes cluster gauges once all nodes have reported, or after 5 s. Each replica records where the shard clock fell behind its own monotonic time, and adds that to the age in a page, to within 0.1 s.
- **Fix across restarts:** From format version 3, a leader puts the time that the clock has lost, in a slow commit or before its term, into its next entry, and the shard state keeps those pauses. On real nodes, after 12 s without a quorum and then a restart of all nodes, a cursor of about 18.5 s was listed with 17.3 s, against 5.4 s before.
- **Open:** A leader cannot measure the time before its own process started, such as an outage of every replica. No monotonic clock spans a reboot, and a wall clock can step, which would report a lag that never existed. Beyond 256 pauses the oldest are joined, which understates the age of cursors between them.
- **Tests:** `TestNewMetadataLeaderReportsNoLeaderlessShards`, `TestCursorAgeIncludesSlowCommits`, `TestClockLossesDateEachStamp`, `TestCursorAgeIncludesSlowCommitsBeforeARestart`, `TestCursorAgeIncludesTimeWithoutALeaderBeforeARestart`; expected failure: `TestCursorAgeIncludesAnOutageOfEveryReplica`.
- **Cost:** At most 20 KiB of memory and about 2 KiB of state per replica, and one flag of a log entry in format version 3.
