# twrites-1: a metadata voter that stopped during `cluster init` kept the shards unplaced

- **Found by:** an independent tester (a model), as a regression of [tcore-8's fix](tcore-8-founder-lost-during-init.md). It was never released.
- **Symptom:** One of four nodes was killed just after its promotion. The three others took no write, in 5 of 16 trials, and by the code for the repair grace.
- **Cause:** The placement waited for three *current* voters, and the planner replaces a voter only once it is dead.
- **Fix:** It waits for a configuration of three voters. A quorum of them commits the shard map, so that is on a second disk. All 16 trials then took writes; `cluster init` still exits with 5 in the seven with a stopped voter, as it did before tcore-8's fix.
- **Test:** `TestShardsWaitForMetadataVotersButNotForAStoppedOne`. Kills at about 70 offsets in the simulation never met the window, so it tests the condition alone.
