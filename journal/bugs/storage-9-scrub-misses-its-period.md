# storage-9: the scrub missed its period while data grew

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** After tenfold growth, damage went unnoticed for more than twice `--scrub-period`.
- **Cause:** The rate was fixed at the start of a pass.
- **Fix:** The rate is computed at the turn of each store, from the data and the time that remain.
- **Test:** `TestScrubKeepsItsPeriodWhileStoresGrow`.
- **Cost:** A pass reads faster after growth.
