# usr-1: follow kept the lines of an unfinished batch in its file

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** After a kill or a full disk in the middle of a batch, a resumed `follow >> FILE` doubled up to 957 changes, and a key that was deleted meanwhile stayed in the copy.
- **Cause:** The fix of [cli-25](bug-cli-25-follow-appends-to-partial-line.md) removed only the partial line. The complete lines before it became part of the next batch.
- **Fix:** The change lines after the last cursor line are removed too, also those of `diff -o json`. Lines of several shards stay, as do complete lines that follow no cursor line: those are of a file that its user has filtered.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`.
- **Cost:** A file's first batch stays if it was cut exactly at a line break, since it looks like a filtered file.
