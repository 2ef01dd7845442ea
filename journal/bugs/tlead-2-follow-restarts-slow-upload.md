# tlead-2: a new `Follow` or a topology request restarted a slow upload

- **Found by:** an independent tester of the fixes of the Go client (a model).
- **Symptom:** A put of 1 MiB over 1 Mbit/s took 15.7 s instead of 8.8 s, or ended with `outcome_unknown`.
- **Cause:** As in [apps-3](apps-3-read-aborts-slow-upload.md), their requests waited behind the upload, and their silence closed the connection.
- **Fix:** No caller resets a connection whose upload is advancing.
- **Test:** `TestSilentRequestLeavesTheConnectionOfAnAdvancingUpload`. An earlier test through a slow proxy failed on saturated cores, where a reset can be right.
- **Cost:** None.
