# K8: A revoked token worked for 10 more minutes after each restart

- **Found by:** a reviewer of security (a model).
- **Symptom:** A cut-off node that restarted accepted a revoked token again.
- **Cause:** The lease began at the start of the process.
- **Fix:** A node starts without a lease.
- **Test:** `TestRestartDoesNotRenewTokenLease`. `TestKnownBugTokensOnCutOffNode` shows what remains.
- **Cost and limits:** A restarted node refuses all tokens until it reaches the metadata leader, a node that has one, or a majority. **Partly open:** a running node keeps its lease for 10 minutes, and a majority that missed the revocation keeps it until healing. A node cannot tell a dead metadata group from one that revokes tokens behind a partition, so shortening that time worsens K12 by as much.
