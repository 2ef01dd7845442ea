# tcont-2: undo deletes other writers' keys that a killed continuation skipped (open)

- **Found by:** an independent tester of continued bulk commands (a model).
- **Symptom:** An import is interrupted and undone, and another writer puts equal values. The continuation is killed before it reads the replies to a round that changed nothing. The next undo deletes that round's keys and exits with 0: 236 to 2,417 keys in 3 of 10 runs.
- **Cause (read, not traced):** `replayWrites` asks only about keys that changed since the round's saved root. These keys did not, so their intents stay uncancelled and `findRewrittenKeys` omits them.
- **Why it stays open:** There was no time, and no fix was built. An untested proposal is to keep the undo log's entry for an unacknowledged intent whose key is unchanged since that root.
- **Test:** `TestUndoKeepsForeignWriteThatAKilledContinuationSkipped` expects the failure.
