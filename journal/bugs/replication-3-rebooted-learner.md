# replication-3: a rebooted learner blocked the replacement of a dead voter

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** the shard stayed under-replicated, and `node remove` never ended.
- **Cause:** the learner waited for the dead voter's answer, and that voter's removal waited for the learner.
- **Fix:** the leader replaces a learner that has polled for 2 s while a voter is silent. The learner cannot skip the wait itself, because an old disk may hide its promotion.
- **Test:** `TestRebootedLearnerDoesNotBlockTheReplacementOfADeadVoter`.
- **Cost:** the transfer starts again.
