# tnode-2: beside a slow follower, a stopping node gave up its handover

- **Found by:** an independent tester of the fixes of storage and liveness (a model). No release has it.
- **Symptom:** With syncs of 180 ms on one node, 4 of 10 clean stops left shards to an election.
- **Cause:** That of [tnode-1](tnode-1-slow-follower-blocks-a-handover.md).
- **Fix:** The same. The finder then saw it in none of 5 stops. The second fix of tcli-6 discounts a slow voter between its syncs, so a stop now keeps polling while the quorum waits for such a voter.
- **Test:** `TestStoppingNodeHandsOverBesideASlowFollower`.
- **Cost:** Beside a hung disk, a stop can use its whole handover timeout.
