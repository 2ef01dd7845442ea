# vfollower-4: a claim beside a sink that is still reconciling leaves rows wrong

- **Found by** an independent model tester, on real processes.
- **Symptom:** after an edit and `--force`, or a truncation and a reload, 217 to 1,731 of 20,000 rows stayed wrong, with a lag of 0.
- **Cause:** a pending shard has no cursor before and after a claim. The running sink's swap therefore succeeded, with a difference against hashes from before the edit.
- **Fix:** each run of `Follow` belongs to the claim number that it has read first. Every swap requires that number, and another number restarts `Follow`, which hashes the table again.
  A claim number is at least the server's time in microseconds, so a claim after a failover does not repeat the number of a lost one.
- **Rejected:** guarding only a shard's first cursor, since two reconciliations towards one position can also store the same intermediate cursor.
- **Cost:** each batch reads the one row of the claim; not measured.
- **Test:** `TestPendingReconciliationRestartsAfterAnotherClaim`.
