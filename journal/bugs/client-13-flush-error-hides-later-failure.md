# client-13: a retained `Flush` error hid a worse one

- **Found by:** a review of the fix of [client-1](client-1-flush-hides-failed-writes.md) (a model).
- **Symptom:** After a write without a callback had been refused as invalid, `Flush` kept reporting that, and not a later `disk_full`. A program that skips invalid records would
  have missed the loss. The review suspected `write_loop`, which a real node cannot cause: `PutAsync` returns it before it queues the write.
- **Cause:** All errors but `condition_failed` and `outcome_unknown` had one rank, and the first stayed.
- **Fix:** A refusal that is never retried ranks below the failure of a valid write.
- **Test:** `TestSkippableFlushErrorHidesNoLostWrite`. It was not shown on real processes.
- **Cost:** None.
