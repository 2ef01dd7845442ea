# cli-21: undo drops overwritten write

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `undo` lost a value that another writer stored during an import, which then overwrote it.
- **Cause:** Only the starting roots were saved.
- **Fix:** **Partial.** The import saves the roots of the shards that it writes every second, and `undo` restores the value from them. A value from the last second is in no saved root: if it created the key, `undo` names the key and exits with 4; an update is still lost silently. More roots cannot close that window, since the history holds only published roots and both writes can lie between two. Only a read and a conditional write per record, with the old values in the undo file, would close it. That was not tried: the file would be as large as the replaced data, and a busy key could stall the import indefinitely.
- **Test:** `TestUndoRestoresConcurrentWritesThatTheImportOverwrote`, `TestUndoRestoresWriteAfterTheLastSavedRoot` (the second is an expected failure).
- **Cost:** One `ListShards` per second of import, which needs every shard; `undo` reads a longer import's changes twice.
