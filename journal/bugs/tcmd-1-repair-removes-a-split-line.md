# tcmd-1: follow removes lines of a running follow of 0.1.0

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Without any fault, a shared file loses lines of a 0.1.0 batch above 256 KiB.
- **Cause:** 0.1.0 takes no lock and splits such a batch into several writes. Between them the file is the same as after a kill, so the [repair](ops3-3-repair-truncates-a-live-write.md) removes its end. Two such processes already split each other's lines.
- **Tried and rejected:** Removing only a batch that [its writer has marked](usr-1-unfinished-batch-stays-in-the-file.md) was built, and met the test below. Unmarked partial lines then stayed, as after a kill of an earlier release, and the next batch continued them. `TestFollowAppendsAfterTheLastCompleteLine` and `TestRunningFollowRemovesTheUnfinishedBatchOfAnotherProcess` failed. Waiting is no fix either, since a paused writer and a dead one leave the same file.
- **Test:** `TestLineFileKeepsALineThatAnotherWriterSplitsAcrossWrites`, an expected failure.
- **Cost:** None.
- **Resolution:** closed by [one writer per file, and a reader that confirms](../follow-output.md). The tests above were deleted with the shared file.
