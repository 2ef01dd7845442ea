# ops5-1: after one killed export, later exports overwrote the finished file

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `export FILE` was killed just as `FILE` appeared. Later exports truncated `FILE` in place, and after `mv FILE monday.jsonl` replaced that file's content, with exit code 0. No release has this bug.
- **Cause:** The fix of [leads-4](leads-4-export-replaces-file.md) links `FILE.partial` to `FILE` and then removes it. A kill in between leaves one inode with two names, which the next export opened and truncated. Its rename between those names then did nothing.
- **Fix:** With the lock held, an export removes a partial file that has a second link, together with its progress, and starts with a new one. No other code publishes a file by a link.
- **Test:** `TestExportKeepsAFinishedFileThatIsLinkedToItsPartialFile`.
- **Cost:** `--resume` starts over if something else, such as `cp -al`, has linked the partial file.
