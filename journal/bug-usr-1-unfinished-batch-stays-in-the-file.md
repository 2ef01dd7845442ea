# usr-1: follow kept the lines of an unfinished batch in its file (partly open)

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** After a kill or a full disk in the middle of a batch, a resumed `follow >> FILE` doubled up to 957 changes, and a key that was deleted meanwhile stayed in the copy.
- **Cause:** The fix of [cli-25](bug-cli-25-follow-appends-to-partial-line.md) removed only the partial line. The complete lines before it became part of the next batch.
- **Fix:** A process truncates its own failed write. After a kill, the change lines between the last cursor line and the partial line are removed too, also those of `diff -o json`.
- **Open:** A kill in the first batch of a file, or exactly at a line break, leaves what a filtered file also looks like. Removing such lines lost data: [tcli-1](bug-tcli-1-repair-truncates-a-filtered-file.md).
- **Why no fix exists:** That was the attempt, and it failed because the two files are equal byte for byte. A mark within the change lines survives the filter too. A line before each batch, or space reserved ahead of it, changes what released readers get. A record outside the file cannot tell whether the user has since rewritten the file with the same, filtered lines. A wrong removal loses confirmed events for good.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`, `TestFollowRemovesItsOwnFailedWrite`; expected failure: `TestFollowRemovesAFirstBatchThatAKillCutShort`.
- **Cost:** None.
