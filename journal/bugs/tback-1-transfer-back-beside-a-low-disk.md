# tback-1: a node that loses large packets gets its shards back beside a low disk

- **Found by:** an independent tester of the fixes of yields (a model).
- **Symptom:** One peer was below its disk reserve, and the other's syncs took 450 ms. Some keys took no write for the whole 24 s, in which the node yielded 40 times.
- **Cause:** From the code: the fix of [tyield-1](tyield-1-slow-successor-transfers-back.md) counts the node and the low peer as a quorum with fast disks. The low peer avoids leadership, so the slow one transfers back.
- **Fix:** None tried.
- **Test:** `TestSlowSuccessorDoesNotTransferBackBesideAPeerThatAvoidsLeadership` expects the failure.
- **Cost:** None.

**Resolution.** A transfer needs a target that has just exchanged large packets with a quorum. The test is an assertion. See [the design record](../leadership.md).
