# cons-8: `rootdiff follow` kept the shards that a restore removed

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A running `follow --allow-resnapshot` printed no empty snapshot of a shard that no longer existed, unless that shard had a `--cursor`.
- **Cause:** It loaded the cursors of its command line again for the new cluster, and since [tclient-1](tclient-1-follow-ends-at-vacated-shard.md) only loaded cursors
  count.
- **Fix:** It loads the last printed cursor of each shard.
- **Test:** `TestRunningFollowClearsTheShardsThatARestoreRemoves`, on real processes.
- **Cost:** None.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
