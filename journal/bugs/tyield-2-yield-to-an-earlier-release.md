# tyield-2: a successor of an earlier release lost its election beside a very slow voter

- **Found by:** an independent tester of the fixes of yields and metadata moves (a model).
- **Symptom:** The leader lost its large packets, its successor ran 46be621, and the third node's syncs took 700 ms. Some shards took no write for all 25 to 27 s of a run, and served no read for 23 to 25 s. With 46be621 on all nodes, which never yields, reads continued.
- **Cause:** The fix of traft-2 is in the successor. An earlier release needs its third vote timeout, before which the former leader campaigned and won.
- **Fix:** Before format version 3, the former leader waits 4 s instead of 2 s. On real processes, the longest gaps were then 6.5 s in writes and 4.1 s in reads, in one run. Not yielding before format version 3 would keep the reads, but would stop the writes for the whole fault, even with fast disks.
- **Test:** `TestYieldToAnEarlierReleaseSucceedsWithASlowVoter` fails without the fix. With syncs of 1.4 s the election still fails in the simulator; `TestYieldToAnEarlierReleaseSucceedsWithAVerySlowVoter` expects that failure.
- **Cost:** Before format version 3, if a follower fails during that election, the shard has no leader for 2 s longer.
- **Resolution:** Closed in format version 4 ([design](../one-protocol-version.md)). No successor can run an earlier release.
