# apps-5: `import` advised `--start-line` after its cluster was replaced

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Following the advice gave exit code 0 with half of the records.
- **Cause:** The advice was appended to every error.
- **Fix:** If the cluster has changed, the error says to import the whole input again.
- **Test:** `TestImportAdvisesNoStartLineAfterItsClusterIsReplaced`.
- **Cost:** None.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
