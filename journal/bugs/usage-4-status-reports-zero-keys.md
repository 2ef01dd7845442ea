# usage-4: `status` reported 0 keys without a quorum

- **Found by:** an independent tester of everyday use (a model).
- **Symptom:** A node with every record answered "0 keys, 0 B on disk per copy".
- **Cause:** Only a leader reported the two figures.
- **Fix:** Every replica reports them, and a leaderless shard counts with the replica that has the most keys. The command shows a leaderless shard without any figure as unknown.
- **Cost:** About 8 bytes per follower in each heartbeat.
- **Tests:** `TestStatusCountsTheKeysOfALeaderlessShard`, `TestStatusCountsTheKeysOfASurvivingFollower`, `TestStatusShowsNoUnknownSizeAsZero`.
