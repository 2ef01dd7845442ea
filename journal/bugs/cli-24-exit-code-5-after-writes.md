# cli-24: exit code 5 after writes

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `del --prefix` exited with 5, not applied, after deleting keys.
- **Cause:** The failed write's code became the command's.
- **Fix:** Once a write may have applied, a transient failure of `import`, `del --prefix` or `undo` is `outcome_unknown`.
- **Test:** `TestPartlyAppliedDeletionDoesNotExitAsUnapplied`.
