# secure-2: A hold revived a cursor after a resnapshot had begun

- **Found by:** An independent tester of consumers on a secured cluster (a model).
- **Symptom:** A member cleared its copy for a resnapshot and crashed. After a late hold, its successor got only a diff.
- **Cause:** The refused cursor stayed stored, on the assumption that a refusal is permanent.
- **Fix:** A member clears the stored cursor durably before it delivers the first batch of a resnapshot.
- **Test:** `TestResnapshotClearsTheStoredCursorBeforeItsFirstBatch`.
- **Cost:** One metadata commit per resnapshot of a shard.
