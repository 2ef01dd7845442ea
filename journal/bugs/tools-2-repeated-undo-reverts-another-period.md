# tools-2: a repeated undo reverted another period

- **Found by:** an independent tester (a model).
- **Symptom:** An interrupted `undo --since 9s --until 3s`, repeated as its error advised, deleted 50 good records and left about 700 bad ones. With the same `--undo-file` and no `--until`, it could not continue at all.
- **Cause:** Each run resolved the times, and "now", anew.
- **Fix:** The undo file stores the period: the flags as typed, their times and their roots. A run whose flags name it, in either form, uses those roots. The command prints its exact continuation at its start and in its error. Storing only times was rejected, since "now" is a set of roots and no second. Without an undo file, "now" is the next second.
- **Cost:** The file has two more cursors per shard. `--undo-file /dev/null` without `--until` waits for up to a second.
- **Tests:** `TestContinuedUndoRevertsThePeriodOfItsFirstRun`, `TestCommandLineIsQuotedForTheShell`.
