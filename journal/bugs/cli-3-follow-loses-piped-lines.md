# cli-3: follow loses piped lines

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Lines in the pipe of a killed `follow --group` were never delivered.
- **Cause:** The cursor was stored when `write` returned.
- **Fix:** On Linux the handler waits until the pipe or socket no longer holds the batch. A pipe has no acknowledgement beyond that, so nothing can cover lines in the reader's own buffer; docs/cli.md says so. Other systems still store the cursor after the write.
- **Why no fix exists:** A reader that has processed its lines and one that dies with them in its buffer make the same `read` and `close` calls, and either may take any time in between. So every rule that ever stores a cursor for the first stores it for the second, and never storing one removes what `--group` is for. Only the reader can acknowledge, by storing the cursor lines.
- **Test:** `TestFollowGroupRepeatsLinesThatWereNotRead`; `TestFollowGroupRepeatsLinesInItsReadersBuffer` is an expected failure.
- **Cost:** At most 8 batches are unread at a time; not measured.
- **Resolution:** closed by [one writer per file, and a reader that confirms](../follow-output.md).
