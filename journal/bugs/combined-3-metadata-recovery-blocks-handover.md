# combined-3: after a metadata recovery, a handover waited for a confirmation that had been given

- **Found by:** an independent tester of recoveries and upgrades (a model).
- **Symptom:** The recovery lost a consumer's confirmations, but not the lease. At the next handover, no member got the shard.
- **Cause:** The lease continued, and nothing repeats a deferred confirmation.
- **Fix:** After a recovery, an exclusive member with deferred confirmation always gets a new, inherited lease, and repeats the batches. A fenced member keeps its lease, and repeats the latest confirmation that an answer has shown it.
- **Rejected:** Only the member's repetition. It learns of a confirmation up to 2 s late, so it cannot repeat the last ones.
- **Remains:** A fenced member that has not learned of the lost confirmation gets `slow_subscriber` if that shard then stays idle for 5 minutes.
- **Tests:** `TestShardPassesOnAfterARecoveryHasLostItsConfirmation` and `TestFencedMemberRepeatsAConfirmationThatARecoveryHasLost`.
