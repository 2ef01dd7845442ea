# tclient-1, tclient-2: a running sink does not notice that its stored cursors have gone back

- **Found by** an independent model tester, on real processes.
- **Symptom:** rows stayed wrong without a message, with a lag of 0. In tclient-1, PostgreSQL lost its last commits, in a crash with `synchronous_commit=off` or a failover to an asynchronous standby.
  In tclient-2, `--force` beside four running sinks left 239 of 1,000 edited rows, because it deletes the cursors and the balancer left one member's shards unchanged.
- **Cause:** only the swap of a shard's next batch, or a new assignment, made a sink read its cursors again. A shard without further writes has neither.
- **Fix:** the sink keeps the cursors that it has loaded or committed, and compares them with the table every 2 s. If a stored one is missing or earlier, it follows again from the stored ones.
  A later one is not a mismatch, since any sink may have written it; so the comparison needs no lock against the batches.
- **Rejected:** reloading after each new connection misses `--force`. `synchronous_commit=on` misses the failover. Calling `LoadCursors` periodically in `Follow` would cover every consumer, but its callers take that call for a restart, and discard state.
- **Cost:** two small queries per sink every 2 s. After a loss, the sink leaves its group and joins it again.
- **Remains:** other programs with their own cursors, such as the billing example, still notice only at the shard's next batch or their own restart.
- **Tests:** `TestRunningSinkRepeatsCommitsThatTheDatabaseHasLost`, `TestRunningSinkReconcilesOnceItsCursorsAreDeleted`.
- **Review:** a second reader found three faults. On real processes, a crash that lost the claim of `--force` brought the former cursors back, and left 2,997 edited rows without a message.
  Claims are now numbered, and a sink that finds a lower number than its own claims again (`TestForcedSinkRepeatsAClaimThatTheDatabaseHasLost`). A synchronous commit of the claim would miss a failover.
  A missing cursor table was ignored without a message (`TestRunningSinkReportsThatItsCursorTableIsMissing`).
  By reading, another member's reconciliation counted as a loss, since its cursors have the position zero; the comparison now also uses their target (`TestReconciliationOfAnotherSinkIsNoLostCursor`).
