# The first of two voters could commit a stale tail

- **Found by:** an independent tester of the storage and replication fixes (a model), by reading. It was not seen on real processes.
- **Symptom:** In the simulation, a former leader that learned a configuration of two voters from a poll dropped the other voter, and committed entries that had been replaced.
- **Cause:** The check that its log had the configuration's entry compared the index and not the term.
- **Fix:** It compares the term too.
- **Test:** `TestFirstOfTwoVotersCommitsNoStaleTail`.
- **Cost:** None.
