# tcli-6: two hung disks stop reads if a write arrives within 10 s (open)

- **Found by:** an independent tester of the fixes of the client and the command line (a model). The last release has it too.
- **Symptom:** The shards that those nodes led lost their leaders.
- **Cause:** A leader discounts its own vote after a stall of 250 ms, and yields soon after. A peer withdraws its vote only after 1.5 s.
- **Fix:** One limit of 250 ms for both worked, but caused [tnode-1](bug-tnode-1-slow-follower-blocks-a-handover.md) and was undone. Not tried: a stalled leader could count the vote of a peer that has stalled only once its own stall exceeds 1.5 s.
- **Test:** `TestLeaderKeepsServingReadsIfNoQuorumCanStoreVotes/two_hung_disks`, an expected failure.
- **Cost:** None.
