# vguards-1: writes are lost after a log file was replaced by its copy

- **Found by** an independent model tester of the fix of [combined-11](combined-11-write-into-deleted-log-file.md).
- **Symptom:** `log/*.log` was replaced with `cp` and `mv` on every node of an idle cluster. Three writes were acknowledged, and missing after a kill of all nodes, with a healthy status.
- **Cause:** the check after each sync compared only the size, and a small frame fits into the padding of a file that is written directly.
- **Fix:** on Linux it also compares the inode numbers of the path and the handle, and writes the file again if they differ.
- **Cost:** two more `statx` calls per sync. The median of `BenchmarkAppend/quiet` was 181, 208 and 188 µs against 173, 177 and 171, in alternating runs on a busy machine.
- **Test:** `TestWriteAfterReplacementByACopySurvivesARestart`.
