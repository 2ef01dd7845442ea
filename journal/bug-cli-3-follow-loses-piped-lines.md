# cli-3: follow loses piped lines

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Lines in the pipe of a killed `follow --group` were never delivered.
- **Cause:** The cursor was stored when `write` returned.
- **Fix:** On Linux the handler waits until the pipe or socket no longer holds the batch. A pipe has no acknowledgement beyond that, so nothing can cover lines in the reader's own buffer; docs/cli.md says so. Other systems still store the cursor after the write.
- **Test:** `TestFollowGroupRepeatsLinesThatWereNotRead`; `TestFollowGroupRepeatsLinesInItsReadersBuffer` is an expected failure.
- **Cost:** At most 8 batches are unread at a time; not measured.
