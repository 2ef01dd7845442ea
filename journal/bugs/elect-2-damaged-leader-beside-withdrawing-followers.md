# elect-2: a damaged leader kept its shard while its followers avoided leadership

- **Found by:** the simulation that was written for elect-1, in 17 of 8,000 schedules.
- **Symptom:** A shard took no read or write although a majority was intact, for as long as every live follower was stopping, unhealthy or
  low on disk space.
- **Cause:** A leader handed over to such a follower only if its own disk hung. A damaged leader commits entries, but applies none.
- **Fix:** A damaged leader hands over to any caught-up voter that can write its log.
- **Test:** `TestDamagedLeaderHandsOverToAWithdrawingFollower`, `TestGroupCommitsSoonAfterOverlappingFaultsHeal`.
- **Cost:** A stopping or unhealthy node can lead such a shard until the damaged replica is rebuilt.
