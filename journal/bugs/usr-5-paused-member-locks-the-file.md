# usr-5: a paused follow blocks the others that append to its file

- **Found by:** an independent tester of the clients and the command line (a model). The lock of the fix of cli-25 causes it.
- **Symptom:** Two `follow --group` members shared an output file, and one got SIGSTOP in a write. The other appended none of 20 events in 15 s. They are delayed, not lost.
- **Cause:** Each write holds a lock on the file, and a paused process keeps its locks.
- **Tried and rejected:** Appending without the lock while another process holds it was built, and met the test below. With the holder paused before it truncated a partial line, the event was joined to that line, confirmed, and then truncated; the group never delivered it again. A timeout only postpones that loss.
- **Why the lock stays:** A batch may be confirmed only if it starts a line ([usr-2](usr-2-survivor-appends-to-partial-line.md)). Checking the end and appending are two system calls, between which another member can be killed in a write, and no append is conditional on a file's size. So even a repair that never truncates needs mutual exclusion, and nothing can keep a paused holder from making its next call. A line break before every batch would avoid the check, but blank and partial lines are not the JSON Lines that released readers expect.
- **Test:** `TestMemberAppendsWhileAPausedMemberLocksTheFile`, an expected failure.
- **Cost:** None.
- **Resolution:** closed by [one writer per file, and a reader that confirms](../follow-output.md).
