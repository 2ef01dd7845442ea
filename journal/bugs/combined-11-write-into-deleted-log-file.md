# combined-11: Nodes acknowledged writes into deleted log files until the next scrub

- **Found by:** an independent model tester. It is the remainder of [field-4](field-4-deleted-log-file.md).
- **Symptom:** `log/*.log` was deleted on every node. 50 later writes were acknowledged, and all were unreadable after a clean restart.
- **Cause:** An open handle accepts writes after its path is gone. Only the scrub looked at the path, twice per scrub period.
- **Fix:** Between a frame's sync and its callbacks, the log checks that the path names a file that reaches the end of the frame. Otherwise it first writes every missing file again from its handle.
  The size also reveals a rotation that leaves an empty file. Recovery needs the older files too, so all paths are checked at each sealing frame, every second, and in `Close`. A deleted directory fails the log.
- **Options:** `BenchmarkAppend/quiet`, median latency in µs of three alternating runs, on a shared machine with Linux 7.3 and ext4:

  | Check after each sync | Without | With |
  |---|---|---|
  | `stat`, the first attempt | 226, 228, 235 | 320, 357, 371 |
  | `statx` for the size only, chosen | 217, 150, 184 | 244, 158, 196 |

  The call itself was expected to be the whole cost. The likely reason that it is not: since Linux 6.13, reading a file's times makes its next write update the inode.
  Not tried: `fstat` and the link count, which reads the times too and misses a rename; and the directory's modification time, which misses a second change within a clock tick.
- **Test:** `TestWriteAfterFileRemovalSurvivesCrash`, `TestWriteAfterRemovalOfNextFileSurvivesCrash`, `TestWriteFailsAfterDirectoryRemoval`, `TestRemovedOldFileIsRestoredWithoutWrite`, `TestRestorationOverlapsWithMaintenance`.
- **Cost and limits:** 8 to 27 µs per sync, and nothing measurable in `BenchmarkAppend/busy`. Writes wait while files are copied. A crash within a second of a deletion can still lose that node's log, as any loss of a disk does.
