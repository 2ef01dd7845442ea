# restore-1: A wall-clock step discarded reports and cursors (also restore-2, secure-4)

- **Found by:** A code review and two independent testers (all models).
- **Symptom:** After a step back, a held consumer's cursor expired, and a group's confirmed cursors were no longer replicated.
- **Cause:** The metadata leader dated and ordered consumer records by its wall clock.
- **Fix:** Each term has a clock that starts after the newest record and follows the monotonic clock. A range ends, and a consumer is dropped, only once the term itself
  has lasted long enough. The displayed lag of an offline consumer can still be off by the difference between two leaders' clocks.
- **Test:** `TestConsumerRecordsSurviveLeadersWithDifferentClocks`.
- **Cost:** After a failover, ranges end later and expired consumers stay listed for longer.
- **Resolution:** The test was deleted in the change to [slots](../slots.md).
