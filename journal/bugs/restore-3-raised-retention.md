# restore-3: A raised retention listed an expired cursor as valid

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `consumer list` showed time left for a cursor that got `resnapshot`.
- **Cause:** The time was computed from the present retention alone.
- **Fix:** An increase records the horizon that the old retention had reached. The list and new holds respect it.
- **Test:** `TestRaisedRetentionDoesNotReviveExpiredConsumer`.
