# client-4: unavailable shards starved the others during a reconciliation

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** with 19 of 64 shards unavailable, `mirror` needed 46 to 60 s for the others.
- **Cause:** each first request reserved 2 MiB of the follower's 8 MiB.
- **Fix:** a reconciliation's first request, and any request after a failed read, is for 64 KiB.
- **Test:** `TestUnansweredReconciliationsDoNotStarveOtherShards`.
- **Cost:** the first pages of a reconciliation in `Follow` are smaller.
