# ops-4: `status --check` passed while a voter of a moving shard was dead

- **Found by:** an independent tester of the operator's procedures (a model).
- **Symptom:** Exit code 0 for a shard with three live voters of four.
- **Cause:** The check compared counts, so the leaving voter stood in for the dead one.
- **Fix:** Every desired node that has a vote must be current.
- **Test:** `TestDeadVoterOfAMovingShardIsAProblem`.
- **Cost:** None.
