# tools-1: a resumed import skipped lines that were reverted

- **Found by:** an independent tester (a model).
- **Symptom:** After `undo --since`, `import --resume` continued at line 601, and exited with 0 with 1,400 of 2,000 records.
- **Cause:** It trusted its saved line unless an undo had named its own operation.
- **Fix:** The import compares the last skipped line of each key with the cluster, and reads the history of a key that differs. A new value or an expiry is a later write, and stays. A deletion, a return to an earlier state, or no trace of the line means that the effect is gone, and the import returns to that line. Rejected: counting every undo and deletion on the shards, which restarts an import after unrelated ones; a diff from saved roots, which `--start-line` does not have.
- **Cost:** One read per skipped line, and one history per changed key. In one run on 3 shared cores, checking 500,000 lines took 3.9 s, and importing them 1.1 s. A credential without the read right starts over. A key that its owner has deleted on purpose is imported again.
- **Tests:** `TestImportSkipsNoLineWhoseEffectIsGone`, `TestImportReturnsToALineWhoseEarlierValueIsRestored`, `TestResumedImportKeepsALaterValue`, `TestResumedImportWithoutTheReadRightStartsOver`.
