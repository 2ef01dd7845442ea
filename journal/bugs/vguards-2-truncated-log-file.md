# vguards-2 (open): nodes acknowledge writes after their newest log file was truncated

- **Found by** an independent model tester of the fix of [combined-11](combined-11-write-into-deleted-log-file.md).
- **Symptom:** under load, the newest log file of every node was truncated, as logrotate's `copytruncate` does. 50 later writes were acknowledged, and were unreadable after a restart, in 4 of 5 runs. On one node, the peers repair it.
- **Cause:** the next frame is written at its old offset, which extends the file before its size is checked. Only the scrub reads the header.
- **Fix:** none was tried. A check of the size before each write would leave only the interval between the two calls, and the poll of each second could read the header.
- **Test:** `TestWriteAfterTruncationIsRefused` expects the failure.
