# last2-2 (open): an older copy that replaces an idle node's log file is not noticed

- **Found by** an independent model tester of the fix of [vguards-1](vguards-1-log-file-replaced-by-a-copy.md).
- **Symptom:** on all three nodes the log files were copied, three writes were acknowledged, and the copies were moved back. After 4 s without a write and a kill of all nodes, the writes were missing and the status was healthy. A later write, or SIGTERM, restores them.
- **Cause:** only the check after a sync compares inode numbers. The poll of each second compares sizes, and small frames fit into the padding.
- **Fix:** none was tried. The poll could compare the inodes too; a kill before the next poll would still lose the writes.
- **Test:** `TestOlderCopyOfAnIdleLogIsReplaced` expects the failure.
