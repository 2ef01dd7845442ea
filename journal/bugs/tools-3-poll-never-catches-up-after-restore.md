# tools-3: after a restore to fewer shards, `Poll` never had `caught_up`

- **Found by:** an independent tester of the connectors (a model).
- **Symptom:** The copy was complete and the cluster idle, but no poll of that node had `caught_up`.
- **Cause:** The only batch of a vacated shard lacks `caught_up`, and the session required it of every shard that had had a batch.
- **Fix:** The session requires it of the shards that it follows, and a vacated shard is complete with its one batch.
- **Test:** `TestPollCatchesUpAfterARestoreHasVacatedShards` in the simulation.
