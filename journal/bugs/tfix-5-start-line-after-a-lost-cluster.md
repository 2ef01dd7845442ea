# tfix-5: import advised --start-line although its cluster had been replaced

- **Found by:** an independent tester of the latest fixes (a model).
- **Symptom:** With one endpoint, following the advice gave exit code 0 and 100 of 200 records.
- **Cause:** The advice changed only if the client had moved to the new cluster. A cluster can also be replaced after the command has ended.
- **Fix:** Every message that advises `--start-line`, also after a signal, says to import everything again if the cluster is replaced or restored. The finder's script takes the line number regardless, and so still fails.
- **Test:** `TestImportThatLosesItsClusterAdvisesAStartLineOnlyForThatCluster`, `TestInterruptedImportAdvisesAStartLineOnlyForItsCluster`.
- **Cost:** None.
