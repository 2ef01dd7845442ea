# tcore-5: an applied switchover reported "not applied"

- **Found by:** an independent tester of this round (a model).
- **Symptom:** The connection broke before the response. `cluster switchover` exited with 5 instead of 7, and the sites changed roles.
- **Cause:** `SwitchOver` was missing from `mutatingMethods`.
- **Fix:** It is listed.
- **Test:** `TestEveryAdminChangeReportsAnUnknownOutcome`, which checks every method of the service, and so any later one.
