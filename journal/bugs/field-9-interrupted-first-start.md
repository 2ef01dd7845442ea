# field-9: interrupted first start

- **Found by** an independent tester of faults reported for similar systems (a model).
- **Symptom:** With one replica, a node that was killed during its first start never started again.
- **Cause:** Its identity was durable before its log.
- **Fix:** The log is written first. A node that is killed between the two moves the log to a `damaged-*` directory and joins again.
- **Tests:** `TestStoredIdentityImpliesNonEmptyLog`.
