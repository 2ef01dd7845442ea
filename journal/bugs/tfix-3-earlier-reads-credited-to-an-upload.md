# tfix-3: reads before a slow upload made the client abort it

- **Found by:** an independent tester of the latest fixes (a model).
- **Symptom:** After 2,000 gets, a put that needed 6.6 s at 1 Mbit/s ended with `outcome_unknown`.
- **Cause:** The first step of an upload was credited with all that the connection had sent since the last upload, so the upload counted as complete too early.
- **Fix:** A write that begins a backlog first takes the connection's count.
- **Test:** `TestReadsBeforeASlowUploadDoNotAbortIt`.
- **Cost:** One `getsockopt` per backlog. Reads during an upload are still credited to it. At 64 kbit/s or less, the finder also saw reconnects during writes of 8 to 25 kB.
