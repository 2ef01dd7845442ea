# ops3-3: follow truncated the batches of a member of an earlier release

- **Found by:** an independent tester of the operator's tools (a model). The fix of usr-2 caused it; no release has it.
- **Symptom:** Two members shared a file, one of them not upgraded. Without any fault, up to 5,696 of 400,000 events were lost.
- **Cause:** The repair took its lock as proof that nobody was writing. Earlier releases take none, and a file grows page by page during a write.
- **Fix:** Before it changes the file, the repair waits for the inode's lock with a `chown` that changes nothing, and starts again if the size has changed. A repair that only appends would leave invalid lines, and [still needs the lock](usr-5-paused-member-locks-the-file.md).
- **What remains:** After a killed or failed write, a member of an earlier release can append between the last size check and the truncation, and lose that batch. It would also continue the partial line (usr-2), which only its upgrade fixes. A `follow` of 0.1.0 can lose lines without any fault: [tcmd-1](tcmd-1-repair-removes-a-split-line.md).
- **Test:** `TestLineFileKeepsTheBatchesOfAWriterWithoutTheLock`.
- **Cost:** Two system calls per partial line.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
