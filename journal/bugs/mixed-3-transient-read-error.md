# mixed-3: one transient read error closed a replica until a restart

- **Found by:** an independent tester of combined faults (a model).
- **Symptom:** After a single `EIO` during an apply, a sole replica stayed closed although its files were intact.
- **Cause:** The repair refused a store whose files verify, and nothing opened the machine again.
- **Fix:** Such a replica opens again, at most every 10 s, which leaves a leader time to rebuild one that closes repeatedly.
- **Test:** `TestShardRecoversAfterAllReplicasClose/transient=true`.
