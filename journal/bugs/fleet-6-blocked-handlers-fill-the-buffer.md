# fleet-6: eight blocked handler calls stopped all shards

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** With `Concurrency` 32 and 8 blocked shards that got values of 1 MiB, none of the 24 others got its write in 20 s.
- **Cause:** What was read ahead for the blocked shards filled the common buffer.
- **Fix:** The next page of a shard with a running call counts only once that call has returned. Its pushes have [their own budget](follow-1-pushes-starve-paged-shards.md), beyond which the other
  shards read pages. The writes then arrived in 0.01 s. Reading nothing ahead during a call was rejected, since a long diff would wait a round trip per page.
- **Test:** `TestBlockedHandlersLeaveTheBufferToOtherShards`.
- **Cost:** Up to one more page per running handler call.
