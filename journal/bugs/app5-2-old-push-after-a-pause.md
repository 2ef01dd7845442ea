# app5-2: a push from a pause replaced a held cursor

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** With a retention of 10 s, 11 of 24 held followers got `resnapshot` after a pause, although their cursors at the pause were still diffable.
- **Cause:** The node pushed into the paused process's socket after the held range had ended. On resuming, the client delivered such a push unless the monitor's tick came first.
- **Fix:** Once the monitor has not checked a subscription for 1.5 s, its next push ends it, and the shard reads one net diff. The shard's confirmation would not do as
  the test, since the relay's buffered frames can restore it before the push is read.
- **Test:** `TestPushThatWasBufferedDuringAPauseEndsItsSubscription`.
- **Cost:** One clock reading per message of pushes, and about a second of pages after such a pause; not measured.
