# feature-4: an import succeeded without the lines that a recovery had lost

- **Found by:** an independent tester of recovery, time and backups (a model).
- **Symptom:** An import ran across `cluster recover`, printed "imported 24000 records" and exited with 0, while the cluster had 15,000. `import --resume` after a recovery skipped the lost lines in the same way.
- **Cause:** Clients continue across a recovery, and both took an acknowledged line for a durable one.
- **Fix:** Acknowledgements count only within one set of `Topology.RecoveryGenerations`. `import`, `del --prefix` and `undo` compare it at their end and exit with 7, and `--resume` stores it and starts over.
- **Test:** `TestImportDoesNotSucceedWithoutItsLostLines`.
- **Second finding:** Another tester followed the advised `--start-line` after a recovery, and got exit code 0 with 1,400 of 2,000 records. An open pipe reported nothing.
- **Second fix:** `--start-line` has [the check of skipped lines](tools-1-resumed-import-skips-reverted-lines.md), and exits with 4. A line without a trace in the history counts as lost on a recovered shard, and as left out on purpose on any other. A running import compares the recoveries every 2 s. `TestOpenPipeAndStartLineReportLinesLostInARecovery` shows both.
- **Limits:** A recovery that lost nothing also ends a running import. Without the read right, or on a replaced cluster, `--start-line` is the user's claim.
