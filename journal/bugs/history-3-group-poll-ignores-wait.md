# history-3: a member's first poll ignored `wait`

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** A poll with `wait=1s` of a node that could not reach the coordinator did not return.
- **Cause:** It waited up to 5 minutes for the first assignment, which had the generated member ID.
- **Fix:** The ID has its own response since [limit-2](limit-2-lost-first-poll-of-a-generated-member.md), so no poll waits for an assignment.
- **Remains:** A poll that starts a session may take 1 s whatever its `wait`, or it would never get a batch. A confirmation that cannot reach the coordinator fails after the request timeout.
- **Test:** `TestPollOfACutOffNodeReturnsAfterItsWait` in the simulation.
