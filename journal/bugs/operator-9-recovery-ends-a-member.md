# operator-9: a recovery ended a running member

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** A member that had restarted while the survivor was down exited with 4.
- **Cause:** The recovered leases named its former process.
- **Fix:** That of [site-2](site-2-recovery-stops-a-restarted-member.md), which is the same bug.
- **Tests:** `TestMemberContinuesAfterARecoveryHasLostItsRestart`.
