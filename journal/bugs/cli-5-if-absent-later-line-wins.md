# cli-5: if absent later line wins

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** With `--if-absent`, a later line won after an outage.
- **Cause:** A key's first write timed out while its second was queued, and then applied.
- **Fix:** A group sends each key once, and ends before the next one starts.
- **Test:** `TestFirstLineWinsAcrossAnOutage`.
- **Cost:** 500,000 piped records took 2.0 s instead of 1.9 s, in one run.
