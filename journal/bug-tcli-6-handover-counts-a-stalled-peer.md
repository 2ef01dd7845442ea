# tcli-6: two hung disks stopped reads if a write arrived within 10 s

- **Found by:** an independent tester of the fixes of the client and the command line (a model).
- **Symptom:** The shards that those nodes led lost their leaders.
- **Cause:** A leader discounted its own vote after a stall of 250 ms, and yielded soon after. A peer withdrew its vote only after 1.5 s.
- **Fix:** Both use one rule.
- **Test:** `TestLeaderKeepsServingReadsIfNoQuorumCanStoreVotes/two_hung_disks`.
- **Cost:** A handover waits while a needed voter has a log write of over 250 ms.
