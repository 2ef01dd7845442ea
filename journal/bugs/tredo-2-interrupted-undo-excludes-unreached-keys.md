# tredo-2: an interrupted undo excludes keys that it did not reach

- **Found by:** an independent tester of the fixes of the undo log (a model). The fix of [tundo-2](tundo-2-undo-of-an-undo-removes-the-log.md) caused it, and stays because that bug lost writes.
- **Symptom:** The undo of an import is interrupted and then completely reverted. After a second import and its undo, another undo of the first skips the keys that the interrupted one did not reach. It counts them, names the log and exits with 0.
- **Cause:** An entry of the undo log covers every key that its undo selected, and an undo of that undo invalidates it only for the restored keys.
- **Why it stays open:** No fix was built. The unreached keys have changed and changed back since the entry, and a change has no author. If another writer made those changes, the file, the log and the history are the same, so cancelling the entry would revert that writer's data, as in [tcmd-7](tcmd-7-repeated-undo-reverts-a-skipped-key.md).
- **Test:** `TestUndoRevertsTheKeysThatAnInterruptedOneDidNotReach` expects the failure.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. There is no undo log; only an undo's actual writes are in history. `TestUndoRevertsTheKeysThatAnInterruptedOneDidNotReach`, `TestUndoOfAContinuationRevertsAKeyThatAnInterruptedUndoDidNotReach`.
