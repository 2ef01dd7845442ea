# guards-2: closed clients block writes

- **Found by:** an independent tester of limits (a model).
- **Symptom:** A shard refused writes for 10 minutes.
- **Cause:** Closed clients never acknowledge their last results, which filled the limit.
- **Fix:** In format version 3, above 48 MiB the oldest sessions lose their outcomes and keep their sequences.
- **Test:** `TestResultsOfClosedClientsDoNotBlockWrites`.
- **Cost:** Their retries end with `outcome_unknown`. One token can still take all sessions.
