# history-2: a polling member never got an assignment whose response was lost

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** The member kept shards that it had lost, and its polls had `caught_up` while those stayed stale.
- **Cause:** The assignment was sent once, and no cursor shows that it arrived.
- **Fix:** Every response has the assignment. That came with the fix of [limit-2](limit-2-lost-first-poll-of-a-generated-member.md).
- **Test:** `TestGateway/PollSurvivesALostFirstResponse`.
