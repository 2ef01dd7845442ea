# combined-2: a recovery reverted `consumer seek` and `consumer remove`

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** An emptied copy continued from its old cursor, and had 1 of 51 records without an error.
- **Cause:** The recovered cursors of a fenced group were granted at once.
- **Fix:** Under [unconfirmed metadata](../unconfirmed-metadata.md), a shard with a cursor goes only to a process that lists its lease. A lost lease with deferred confirmation counts only once it has caught up, because its successor starts at the stored cursor.
- **Tests:** `TestLostSeekLeavesNoCursorInUse`, `TestRunningFencedMemberNeedsNoConfirmation` and `TestLostLeaseThatHasNotCaughtUpConfirmsNoCursor`.
