# tuser-4: cluster init exited with 0 for another command's settings

- **Found by:** an independent tester of the fixes of groups and the command line (a model).
- **Symptom:** Of two concurrent commands, `--shards 8` succeeded for a cluster of 4 shards.
- **Cause:** A waiting request did not check the settings again.
- **Fix:** It exits with 4 if the shards were placed with other settings.
- **Test:** `TestInitFailsIfAnotherRequestReplacesItsSettings`.
- **Cost:** None.
