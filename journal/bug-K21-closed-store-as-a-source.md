# K21: a store with an unreadable file was no repair source

- **Found by:** a review of the repair, and an independent tester of the storage engine (a model).
- **Symptom:** A closed store whose only run was missing could not be opened for reading. Damaged trailers and other missing files already got placeholders.
- **Cause:** Placeholders for runs were added only if another run existed.
- **Fix:** They are also added if a compacted segment file depends on runs.
- **Test:** `TestStoreWithoutItsOnlyRunOffersItsSegments`. `TestStoreWithUnreadableFilesOffersItsOtherFiles` covers trailers.

## The log

- **Symptom:** Any damage in the log made the node rejoin as if empty, or with one replica exit for good, although most of a log's bytes are superseded. The shards' intact files were then no source for repairs. A start did not verify the older files.
- **Fix:** The scrub starts within a minute (replication-6). If a file is damaged in the page cache too, the log appends its live entries again, from memory or by their own checksums, and releases it. A node that does lose its log links its shards' files as retired stores.
- **Test:** `TestScrubReleasesAFileWhoseLiveEntriesAreIntact`, `TestSoleReplicaSurvivesDamageInASupersededLogRecord`, `TestNodeThatLostItsLogKeepsTheLastReadableCopyOfAValue`, `TestScenarioNodeThatLostItsLogRebuildsWithoutSpaceForASecondCopy`.
- **Cost:** On a low disk, deleting `damaged-*` frees the shards' space only after a peer has verified its files.
- **Remains:** Damage that a start finds, or that hits a live entry which is not in memory, still costs the whole log. A frame has one checksum for the records of all groups, so a start cannot tell whose vote or entry it held. Skipping it needs a checksum per record, and recovery from the peers for the groups that it may have touched; that was not attempted. `TestLogOpensWithDamageInATruncatedEntry` expects that failure.
