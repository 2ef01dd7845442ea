# tcont-1: an interrupted undo causes a partial undo after a finished continuation

- **Found by:** an independent tester of continued bulk commands (a model). The fix of [tredo-3](tredo-3-continuation-invalidates-the-undo-log.md) caused it, and stays because that bug deleted other writers' data.
- **Symptom:** An import and its undo are interrupted, and the import is finished with the same undo file. After a second import and its undo, an undo of the first left 520 of 1,000 keys unreverted. It counts them, warns and exits with 0.
- **Cause:** The continuation does not change the keys that the interrupted undo did not reach, so that undo's log entry stays valid for them. This is [tredo-2](tredo-2-interrupted-undo-excludes-unreached-keys.md) with a wider trigger.
- **Why it stays open:** No fix was built, for the reason given for tredo-2.
- **Test:** It shares `TestUndoRevertsTheKeysThatAnInterruptedOneDidNotReach` with tredo-2. That test has no continuation.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. As for tredo-2. `TestUndoAfterAFinishedContinuationRevertsTheKeysThatAnInterruptedUndoDidNotReach`.
