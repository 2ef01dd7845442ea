# cli-21: undo drops overwritten write

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `undo` lost a value that another writer stored during an import, which then overwrote it.
- **Cause:** Only the starting roots were saved, and the import's writes had no condition.
- **Fix:** The import saves the roots of the shards that it writes every second. It reads each key at the last saved root and makes that state the write's condition; after a conflict it saves a new root and repeats. So a saved root holds every replaced value, and `undo` restores it.
- **What remains:** A key that changes during each of 16 attempts is overwritten without a condition, and `undo` names it and exits with 4. A writer in a tight loop on one key caused that in 3 of 3 runs. A write's result cannot carry the old value, since results are replicated state of bounded size.
- **Tried and rejected:** Retrying without a bound was built. On loopback it succeeded after 92 to 4,117 attempts. With a proxy delay of 10 ms and one key written every 10 ms, an import of 200 records was unfinished after 30 s and over 570 attempts, in 3 of 3 runs: a key that changes in every round trip fails every condition. The released import finishes there, and the bound gives no wrong answer.
- **Format version 1:** It has no range reads, so the import reads snapshots with its keys as prefixes (`TestUpgradeFromRelease/new_commands`). Against nodes of 0.1.0, 200,000 records took 2.1-2.3 s instead of 1.9-2.0 s.
- **Test:** `TestUndoRestoresConcurrentWritesThatTheImportOverwrote`, `TestUndoRestoresWriteAfterTheLastSavedRoot`, `TestImportWithUndoFileReplacesAdjacentKeys`; `TestUndoRestoresKeyThatChangesContinuously` is an expected failure.
- **Cost:** An import of 2,000,000 records into 512 shards took 8.5-16.7 s, against 2.6-5.5 s in the last release (three alternating runs). `--undo-file /dev/null` avoids the reads. One `ListShards` per second of import needs every shard, and `undo` reads a longer import's changes twice.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. A step follows a root of its own, so history has the state that it replaced, and an import needs no condition. `TestUndoRestoresKeyThatChangesContinuously`.
