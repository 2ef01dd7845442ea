# usr-5: a paused follow blocks the others that append to its file (open)

- **Found by:** an independent tester of the clients and the command line (a model). The lock of the fix of cli-25 causes it.
- **Symptom:** Two `follow --group` members shared an output file, and one got SIGSTOP in a write. The other appended none of 20 events in 15 s. They are delayed, not lost.
- **Cause:** Each write holds a lock on the file, and a paused process keeps its locks.
- **Fix:** None. A timeout on the lock was considered and not built: the holder may be paused between reading the file's end and truncating it, and would then remove lines that others have appended and confirmed. That turns a delay into a loss. Without any lock, the repair of [usr-2](bug-usr-2-survivor-appends-to-partial-line.md) has the same race.
- **Test:** `TestMemberAppendsWhileAPausedMemberLocksTheFile`, an expected failure.
- **Cost:** None.
