# traft-2 (open): a leader that loses large packets is elected again beside a very slow voter

- **Found by:** an independent tester of the fixes of elections and handovers (a model). It is what remains of [tnode-5](bug-tnode-5-slow-follower-blocks-a-yield.md).
- **Symptom:** With syncs of 600 to 800 ms on one node, and large packets from another dropped, 4 of 12 shards took no write for 19 to 35 s. At up to 500 ms, writes resumed within 5.5 s.
- **Cause:** Inferred from the logs: the successor's first two vote timeouts end before the slow voter answers. The former leader campaigns again after 2 s and wins, which resets those timeouts.
- **Fix:** None was tried: the bug was found shortly before the end of the work. The former leader's delay could grow with each consecutive yield, but the shard serves no read during it.
- **Test:** `TestYieldSucceedsWithAVoterThatOutlastsTwoVoteTimeouts`, an expected failure.
