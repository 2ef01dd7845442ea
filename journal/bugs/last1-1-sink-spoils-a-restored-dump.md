# last1-1: a running sink spoils the restore of a dump

- **Found by** an independent model tester. The fix of vfollower-3 caused it; no release has it.
- **Symptom:** the database was dropped, and restored from a dump beside a running sink. 200 deleted rows came back and stayed, with a lag of 0. With `ON_ERROR_STOP` the whole restore failed.
- **Cause:** the sink took a missing table for a lost claim, and created and loaded its tables before the dump did.
- **Fix:** that part of vfollower-3 is undone. A sink cannot tell a lost first commit from a restore in progress, and a reported stall is the lesser fault.
- **Test:** `TestRunningSinkWaitsForMissingTables`.
