# tnode-5: beside a slow follower, a leader that loses its large packets kept its shards

- **Found by:** an independent tester of the fixes of storage and liveness (a model).
- **Symptom:** One of three nodes took 180 ms per sync, and packets above 1,400 bytes from another were dropped. 12 of 24 shards took no write for 33 to 35 s of 35 s, in one run. So did 10 shards in one run without the change that caused [tnode-1](tnode-1-slow-follower-blocks-a-handover.md). Without the slow node, writes resumed after 2 s.
- **Causes and fixes:** see the table. The first three came from the simulator. With them fixed, real processes still failed, and their logs showed the last two.
- **Result:** On real processes, 11 of 24 shards took no write in 22 s before. After the fix all resumed within 6.8 s, in 3 of 3 runs.
- **Test:** `TestLeaderThatLosesEntriesYieldsBesideASlowFollower`, `TestYieldSucceedsWithASlowVoter`, `TestLeaderThatLosesEntriesYieldsAlthoughItsHeartbeatsAreIntermittent`, `TestYieldRepeatsALostRequest`.
- **Cost:** If the followers' election fails, the shard has no leader for up to 2 s. Released programs ignore the new flag.

| Cause | Fix |
|---|---|
| The slow follower had the longest log, and was no candidate because it was unhealthy | It is the successor if its log is the longest, and then hands over, by preference to a peer that has not yielded |
| One flag meant both a slow sync and a former leader with an unknown log, so the slow follower's vote was not counted | `flagHasYielded` |
| The former leader campaigned at once, and won before the slow follower had stored its vote | It does not campaign for 2 s |
| One control link stalled too, about once a second, presumably because the heartbeats of a dozen shards filled a large packet. Each stall restarted the 2 s count | Only a commit restarts the count. Time without a possible successor is left out |
| The request to campaign was lost on that link | It is repeated with each heartbeat |
