# storage-5: history beyond a hold's limit was not freed

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** A replica kept 395 MiB for 4 MiB of live data after the hold had expired.
- **Cause:** The run with the held roots was rewritten only when the number of holds fell, and an expired hold still counted.
- **Fix:** A hold no longer counts once its limit has passed the end of that run. Until then the run stays whole.
- **Test:** `TestHoldFreesItsSpaceAtItsLimit`.
