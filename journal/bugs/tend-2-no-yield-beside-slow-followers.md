# tend-2: a leader that loses large packets stays if every follower has a slow disk

- **Found by:** an independent tester of the fixes of handovers and undo (a model).
- **Symptom:** With syncs of 120 ms on all nodes, its shards took no write for 70 s. With 90 ms it yields.
- **Cause:** A follower whose write has waited for 250 ms reports a stall, and was no reason to yield.
- **Fix:** From format version 3, only a follower that has yielded or whose sync is overdue is no reason to yield. Among equal logs, any other follower is preferred to it: without that, a first version passed the leadership between two former leaders without end. On real processes with syncs of 130 ms, the longest gap in writes fell from all 30 s of the run to 3 s, in one run each.
- **Test:** `TestLeaderThatLosesEntriesYieldsBesideTwoSlowFollowers` fails without the fix, and `TestYieldsTryEachSlowReplicaOnce` with the first version. `TestLeaderStaysIfOnlySlowSyncsDelayItsCommits` checks that slow disks alone cause no yield.
- **Cost:** While all links lose large packets, a cluster with slow disks now also tries each replica once a minute. Earlier releases do not tell a slow disk from a hung one, so the former rule applies until the upgrade is complete; `TestLeaderYieldsBesideTwoSlowFollowersInFormatVersion2` expects that failure.
- **Resolution:** Closed in format version 4 ([design](../one-protocol-version.md)). No node runs in an earlier format, so the rule of format version 3 always applies.
