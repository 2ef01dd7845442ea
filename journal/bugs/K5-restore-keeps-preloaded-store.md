# K5: a restore kept a preloaded store

- **Found by:** a review of the code (a model).
- **Symptom:** none in a running node, which always opens a replica before it restores one.
- **Cause:** `Restore` replaced the directory under a store that had been opened ahead of its replica.
- **Fix:** `Restore` closes that store first, as `Destroy` does.
- **Test:** `TestRestoreDiscardsAPreloadedStore`.
