# K21: a store with an unreadable file was no repair source (fixed up to a limit of the failure model)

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

## Damage that a start finds

- **Cause:** A frame had one checksum for the records of all groups, so a start could not tell whose vote or entry was damaged.
- **Two failed attempts:** Each was built, and run with one flipped bit at each of the 3,386 offsets of a small log. Ending the log at the damaged frame, as after a rollback, lost synced records at every offset. Accepting a frame that decodes and whose entries are truncated gave the right state at 3,009 offsets, but silently a wrong one at 6, with another term, vote or commit index among them.
- **Fix:** With one replica per shard, where a lost log is lost data, a frame with entries ends with a checksum of everything but their data, in a field that released programs ignore. A start accepts a damaged frame if that checksum holds and none of its entries is live. It releases the file before it returns: a prototype that left this to the scrub opened and failed in a loop if the file could not be released.
- **Test:** `TestSoleCopyOpensWithDamageInATruncatedEntry`, `TestBitFlipBesideTruncatedEntriesChangesNoState`, `TestLogWhoseDamagedFileCannotBeReleasedDoesNotOpen`.
- **Cost:** About 20 bytes per frame, and one pass over its record headers.
- **Withdrawn:** The checksum for replicated logs too. The larger frames shift the simulator's random schedule, and `TestNoisyOverloadMovesNoLeader` then fails. Without the change it fails for 26 of the seeds 1 to 40, so its cause is elsewhere: [noisy-1](noisy-1-shared-pauses-blamed-on-the-log.md), since fixed. Those nodes still rebuild their replicas.
- **Remains:** Damage in a header, in a record that is no entry, in a frame with a live entry or in a frame of an earlier release still costs the whole log. A lost sector usually includes a header. The damaged bytes may then have been any group's last vote or entry, so only a second copy of the log would help a sole replica. `TestLogOpensWithDamageInTheRecordHeaderOfATruncatedEntry` expects that failure.
