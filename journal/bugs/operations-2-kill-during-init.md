# operations-2: kill during init

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** Killing two nodes during `cluster init` left all shards without a leader.
- **Cause:** A member wrote nothing to its log before the shards were placed. A restart took the empty log for a lost one, and the new disk ID erased its initial replicas.
- **Fix:** A node writes a log record before it stores its identity or sends a heartbeat.
- **Tests:** `TestStoredIdentityImpliesNonEmptyLog`.
- **Cost:** One more sync at the first start.
