# tcli-5: follow appended to its own partial line, and confirmed that batch

- **Found by:** an independent tester of the fixes of the client and the command line (a model).
- **Symptom:** After a brief full disk, an event was in no valid line, and was never repeated.
- **Cause:** The handlers of other shards still wrote after one write had failed.
- **Fix:** The failed write is truncated, and its error is permanent.
- **Test:** `TestFollowRemovesItsOwnFailedWrite`, `TestLineFileAcceptsNoWriteAfterAFailedOne`.
- **Cost:** None.
