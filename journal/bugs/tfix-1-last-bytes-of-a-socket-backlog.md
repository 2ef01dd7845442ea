# tfix-1: at 256 kbit/s or less an upload was aborted near its end

- **Found by:** an independent tester of the latest fixes (a model). The fix of [tlead2-4](tlead2-4-reads-pass-for-an-upload.md) brought tlead-4 back.
- **Symptom:** A put of 100 kB over 128 kbit/s was uploaded twice, or ended with `outcome_unknown`.
- **Cause:** A socket with under 16 KiB in flight has no backlog, so those bytes counted as silence.
- **Fix:** The client records where the socket's last backlog ends, and counts the acknowledged bytes up to there.
- **Test:** `TestSlowUploadAdvancesUntilItsLastBytes`, which now reports the backlog as a socket does.
- **Cost:** None measured.
