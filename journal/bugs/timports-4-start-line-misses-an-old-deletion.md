# timports-4: `--start-line` missed a prefix deletion that began before the retention period

- **Found by:** an independent model tester, on real processes.
- **Symptom:** A deletion took 12 s under a retention of 20 s. 26 s after its start, `import --start-line` exited with 0 and left 1,200 of 2,000 records missing, in 3 of 3 runs. No release has this bug.
- **Cause:** The second fix of [vbulk-1](vbulk-1-resumed-import-overwrites-later-values.md) took every version outside the spans of an operation for an application's. An operation drops its spans when its origin expires.
- **Fix:** A version is an application's only if no operation can have written it. Without spans, that excludes everything from the operation's origin to its last command. Absent keys whose history has expired altogether cannot be told from lines that the user excludes, so they now get a notice with their count.
- **Rejected:** keeping the spans, which changes replicated state, and lets an endless import fill the table; refusing keys without a history, which forbids excluding lines with `--start-line`.
- **Cost:** While an operation runs for longer than the retention period, such as `follow | import`, an application's deletes and restored values on its shards count as bulk, as before vbulk-1: `--start-line` refuses, and `--resume` writes the key again with a notice. No stored data changes.
- **Test:** `TestStartLineNoticesADeletionThatBeganBeforeTheRetention`.
