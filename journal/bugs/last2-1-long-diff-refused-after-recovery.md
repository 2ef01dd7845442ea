# last2-1: a caught-up member was refused after a recovery if its next diff had several pages

- **Found by** an independent model tester of the fix of vrecovery-3.
- **Symptom:** a member without `FencedSink` was paused during a recovery that lost nothing, and 10 MB were written. It printed one page, and exited with 6, in 3 of 3 runs. With five values it continued.
- **Cause:** the follower cleared `isCopyAtCursor` after every batch that was not caught up. It then asked for reverted keys in the middle of the diff, which a recovered shard refuses.
- **Fix:** a copy that is exactly at its cursor is so after each further batch too. Only a failed handler call, a snapshot, a reconciliation, another cursor or a new lease ends that knowledge.
  Keeping the first page's request flag for the whole diff was rejected: a lease that expires between two pages, or a diff to a shared earlier target, would still have been refused.
- **Cost:** none.
- **Test:** `TestCaughtUpMemberAsksForNoRevertedKeysInALongDiff`.
