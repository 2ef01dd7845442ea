# last2-2: an older copy that replaced an idle node's log file was not noticed

- **Found by** an independent model tester of the fix of [vguards-1](vguards-1-log-file-replaced-by-a-copy.md).
- **Symptom:** on all three nodes the log files were copied, three writes were acknowledged, and the copies were moved back. After 4 s without a write and a kill of all nodes, the writes were missing and the status was healthy.
- **Cause:** only the check after a sync compared inode numbers. The poll of each second compared sizes, and small frames fit into the padding.
- **Fix:** every check of a path compares the inode number, which the log now keeps. A copy that is written into the file keeps the inode and may keep the size, so the poll also reads the headers of the last frame and of the frame that was last at the previous poll.
  The repair is that of [vguards-2](vguards-2-truncated-log-file.md).
- **Cost:** one or two direct reads of 4 KiB per second.
- **Test:** `TestOlderCopyOfALogIsReplaced`.

## Limits

A kill of every node before the next poll loses the writes: no disk has them then. Such a node starts as possibly old, because its marker names a later frame.
Only the scrub finds a copy of full size that is written into a file which was sealed before the previous poll, or that is both taken and written back between two polls of a busy log.
