# storage-10: an idle shard kept deleted values after a restart

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** A restarted replica kept 201 MiB where its peers had 1 MiB.
- **Cause:** The replay did not count deleted values as garbage, so the checkpoint that expiry needs was never due.
- **Fix:** The replay adds the decrease of the live bytes since the last checkpoint.
- **Test:** `TestDeletedValuesAreFreedAfterARestart`.
