# guards-2: Closed clients made a shard refuse all writes

- **Found by:** an independent tester of limits (a model).
- **Symptom:** After about 2,200 short jobs a shard refused every write for 10 minutes. One token could do the same to all new clients with 100,000 sessions.
- **Cause:** Only a session's next write acknowledges its results, and all credentials shared both limits.
- **Fix:** In format version 3, above 48 MiB the oldest sessions lose their outcomes and keep their sequences. A leader admits a token's new session only while the token has less than half of the sessions that the others leave.
- **Test:** `TestResultsOfClosedClientsDoNotBlockWrites`, `TestOneTokenCannotTakeAllSessionsOfAShard`, `TestTokenGetsHalfOfTheSessionsThatOthersLeave`.
- **Cost and limits:** Retries of those sessions end with `outcome_unknown`. The count is not replicated, so a token gets half of the rest again from each new leader. In the reproduction `status --check` exits with 4 right after its restart of every node, because two followers are still catching up; it passed 4 s later.
