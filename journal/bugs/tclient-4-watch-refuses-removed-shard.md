# tclient-4: watch refuses removed shard

- **Found by:** an independent tester of the client fixes (a model).
- **Symptom:** `Watch` refused the cursors that `Follow` issues for removed shards.
- **Cause:** Only confirmations skipped them.
- **Fix:** `Watch` skips them too.
- **Test:** `TestForeignCursorOfAnUnselectedShard`.
- **Cost:** None known.
