# tgroups2-1: a starting member joined another cluster of an earlier release

- **Found by:** an independent tester of the fixes of consumer groups (a model).
- **Symptom:** 12 members owned 32 shards of 16, without an error.
- **Cause:** The check of cons-5 began only with a member's first answer from its own cluster.
- **Fix:** It also uses the format version of the topology.
- **Test:** `TestStartingMemberIgnoresAnotherClusterOfAnEarlierRelease`.
- **Cost:** None.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
