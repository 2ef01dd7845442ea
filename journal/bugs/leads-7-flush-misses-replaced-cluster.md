# leads-7: `Flush` missed the writes of a replaced cluster

- **Found by:** an independent tester of earlier testers' leads (a model).
- **Symptom:** `Flush` returned nil with most of 200,000 callbacks pending, while the client moved to a new cluster.
- **Cause:** the client published the new cluster before it aborted the old one's writes, and `Flush` visits only the current one.
- **Fix:** one mutex covers the swap and the abort, and `Flush` and `Close` read the cluster under it.
- **Test:** `TestFlushWaitsForTheWritesOfAReplacedCluster`.
- **Cost:** None measured.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
