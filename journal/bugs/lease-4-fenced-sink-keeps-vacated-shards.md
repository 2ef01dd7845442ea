# lease-4: a fenced sink kept the rows of the shards that a restore had vacated

- **Found by:** an independent tester of groups (a model), on real processes.
- **Symptom:** After a restore from 4 shards to 2, a fenced sink without `AllowResnapshot` had 21 keys that the cluster lacked. No error was reported.
- **Cause:** The restored cluster has no stored cursor that it could refuse, and assigned vacated shards only with `AllowResnapshot`.
- **Fix:** `FencedSink` also declares that a snapshot removes the shard's other keys, so it gets them too.
- **Test:** `TestFencedSinkGetsTheVacatedShardsWithoutAllowResnapshot`.
- **The rest of the kind:** an exclusive group without `AllowResnapshot` kept the same rows. It gets a snapshot of every other shard without asking, so the option never protected it. Every group with stored cursors now gets the vacated shards, and the heartbeat's `allows_resnapshot` is gone. Test: `TestVacatedShardsAreAssignedUntilTheirSnapshotsAreConfirmed`.
