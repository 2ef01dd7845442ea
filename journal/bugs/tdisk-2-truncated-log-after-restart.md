# tdisk-2: a truncated log file is not repaired after a kill and a restart

**Open.** It is no regression: `da9143e1` fails too.

- **Found by** an independent model tester of the fix of [vguards-2](vguards-2-truncated-log-file.md).
- **Symptom:** three nodes were killed and started, took 100 KB of writes, and then had their active log files truncated. Each reported a damaged log at once, and all 50 keys were unreadable. It passes without the restart, and with one by SIGTERM.
- **Cause:** the repair appends the file's live entries again from the cache. Recovery caches none, so `rewriteEntriesThrough` reads the replayed ones from the truncated file, for as long as they are live.
- **Fix:** none was built. It would fill the cache with the log's suffix at the start. That adds up to 32 MiB of reads to each start, also in files that an index lets it skip, and must leave out the entries of damaged frames. There was no time to test such a change of recovery. Entries beyond the cache would still be lost.
- **Test:** `TestWriteAfterTruncationOfReplayedEntriesSucceeds`, an expected failure.
