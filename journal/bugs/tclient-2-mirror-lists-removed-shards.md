# tclient-2: mirror lists removed shards

- **Found by:** an independent tester of the client fixes (a model).
- **Symptom:** A running mirror listed removed shards.
- **Cause:** That of tclient-1.
- **Fix:** That of tclient-1.
- **Test:** `TestRunningMirrorDropsTheShardsOfAReplacedCluster`.
- **Cost:** None known.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
