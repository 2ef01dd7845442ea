# cli-11: follow file not synced

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `follow --group >> FILE` lost changes at a power loss.
- **Cause:** The cursor was stored for lines in the page cache.
- **Fix:** The handler syncs the file first; concurrent batches share a sync.
- **Test:** `TestCommandFilesSurvivePowerLoss`.
- **Cost:** Up to one sync per batch; not measured.
