# usr-1: follow kept the lines of an unfinished batch in its file

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** After a kill or a full disk in the middle of a batch, a resumed `follow >> FILE` doubled up to 957 changes, and a key that was deleted meanwhile stayed in the copy.
- **Cause:** The fix of [cli-25](cli-25-follow-appends-to-partial-line.md) removed only the partial line. The complete lines before it became part of the next batch.
- **Fix:** A process truncates its own failed write. After a kill, the change lines between the last cursor line and the partial line are removed too, also those of `diff -o json`.
- **First batch, or a kill at a line break:** That leaves what a filtered file also looks like, and removing such lines lost data: [tcli-1](tcli-1-repair-truncates-a-filtered-file.md). So during each write of a batch, the extended attribute `user.rootdiff.batch` holds its offsets and the hash of its first line. The repair removes the lines from that offset on only if they are an incomplete part of that batch.
- **What remains:** Without the attribute, as in a copy, on a file system that has none or after a kill of an earlier release, the two files are equal byte for byte. A mark within the change lines survives the filter, and a line before each batch changes what released readers get. A kill exactly before the cursor line also stays: a kill just after the write, followed by filtering in place, leaves the same file and attribute.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`, `TestFollowRemovesItsOwnFailedWrite`, `TestLineFileRemovesOnlyTheUnfinishedPartOfAMarkedBatch`; expected failure: `TestFollowRemovesAFirstBatchThatAKillCutShort`.
- **Cost:** Two system calls per batch with changes; not measured.
- **Resolution:** closed by [one writer per file, and a reader that confirms](../follow-output.md).
