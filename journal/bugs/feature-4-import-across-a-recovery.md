# feature-4: an import succeeded without the lines that a recovery had lost

- **Found by:** an independent tester of recovery, time and backups (a model).
- **Symptom:** An import ran across `cluster recover`, printed "imported 24000 records" and exited with 0, while the cluster had 15,000. `import --resume` after a recovery skipped the lost lines in the same way.
- **Cause:** Clients continue across a recovery, and both took an acknowledged line for a durable one.
- **Fix:** Acknowledgements count only within one set of `Topology.RecoveryGenerations`. `import`, `del --prefix` and `undo` compare it at their end and exit with 7, and `--resume` stores it and starts over.
- **Test:** `TestImportDoesNotSucceedWithoutItsLostLines`.
- **Limits:** A recovery that lost nothing has the same effect. An import from a pipe that never ends reports nothing, and `--start-line` is the user's claim.
