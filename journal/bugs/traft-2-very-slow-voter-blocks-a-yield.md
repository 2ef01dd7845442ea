# traft-2: a leader that loses large packets is elected again beside a very slow voter

- **Found by:** an independent tester of the fixes of elections and handovers (a model). It is what remains of [tnode-5](tnode-5-slow-follower-blocks-a-yield.md).
- **Symptom:** With syncs of 600 to 800 ms on one node, and large packets from another dropped, 4 of 12 shards took no write for 19 to 35 s. At up to 500 ms, writes resumed within 5.5 s.
- **Cause:** Inferred from the logs: the successor's first two vote timeouts end before the slow voter answers. The former leader campaigns again after 2 s and wins, which resets those timeouts.
- **Fix:** The leader's request to campaign carries its last index. A successor with a shorter log cannot get the leader's vote, so it waits 2 s for the others instead of 0.4 to 0.6 s. Earlier releases ignore the index. On real processes, the longest gap in writes fell from all 30 s of the run to 3.2 s with syncs of 700 ms, and to 6.1 s with 1 s, in one run each.
- **Test:** `TestYieldSucceedsWithAVoterThatOutlastsTwoVoteTimeouts`, which fails without the fix.
- **Cost:** If a vote request of that election is lost, the successor repeats it about 1.5 s later than before, and the former leader may be elected and yield again first.
