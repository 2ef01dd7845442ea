# bulk-1: a continued deletion cannot be undone if its first roots are only held

- **Found by:** an independent tester of operations (a model), by reading the code and then on a real node.
- **Symptom:** `del --prefix` was killed, and repeated with the same `--undo-file` after the retention period. A consumer's hold covered the first run's roots. The command announced
  that one undo reverts both runs, and deleted 2,790 keys. `undo` then exited with 6.
- **Cause:** The continuation took a successful diff as proof that its roots are retained. A diff also accepts a held root; an undo does not.
- **Fix:** It first previews a step at those roots, which applies the undo's own check. It exits with 2 before any write, as it does without a hold.
- **Test:** `TestDeletionRefusesAnUndoFileWhoseRootsAreOnlyHeld`.
