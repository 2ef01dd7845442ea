# tmove-1: an unhealthy leader kept its shards beside peers that had yielded earlier

- **Found by:** an independent tester of the fixes of handovers, moves and disk space (a model). The fix of traft-1 caused it; no release has it.
- **Symptom:** After 8 s in which all links lost large packets, one node stopped receiving them. 4 to 5 of 12 shards took no write for 46-48 s.
- **Cause:** An unhealthy leader skipped every peer that had yielded in the last minute, although that fault had ended.
- **Fix:** It skips such peers only if it was already unhealthy when it was elected, as after their yield. A new verdict tries one once.
- **Test:** `TestLeaderThatBecomesUnhealthyHandsOverToPeersThatYieldedEarlier`.
- **Cost:** If that peer still cannot commit, the shard takes no write until it yields back, after 2 s or more.
