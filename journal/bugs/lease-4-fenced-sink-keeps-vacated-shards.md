# lease-4: a fenced sink kept the rows of the shards that a restore had vacated

- **Found by:** an independent tester of groups (a model), on real processes.
- **Symptom:** After a restore from 4 shards to 2, a fenced sink without `AllowResnapshot` had 21 keys that the cluster lacked. No error was reported.
- **Cause:** The restored cluster has no stored cursor that it could refuse, and assigned vacated shards only with `AllowResnapshot`.
- **Fix:** `FencedSink` also declares that a snapshot removes the shard's other keys, so it gets them too.
- **Test:** `TestFencedSinkGetsTheVacatedShardsWithoutAllowResnapshot`.
- **Limit:** An exclusive group without `AllowResnapshot` declares nothing about snapshots. Empty its copy after a restore, to any shard count.
