# K8, K12: A cut-off node accepts a revoked token, and later refuses valid ones

- **Found by:** reviewers of security (a model).
- **Symptom:** A cut-off node that restarted accepted a revoked token for 10 more minutes. A node confirmed a revocation that a crash could still undo. A revoked certificate made the CLI exit with 5, which means "try again".
- **Cause:** The lease began at the start of the process. A heartbeat reported the tokens in memory. gRPC reports a TLS alert as unavailable, and in 13 of 60 runs the node's reset hid the alert.
- **Fix:** A node starts without a lease, and confirms a change of tokens once it has saved it. A client reads the alert that preceded a reset (60 of 60 runs), and the CLI exits with 8.
- **Test:** `TestRestartDoesNotRenewTokenLease`, `TestNodeThatCannotSaveARevocationDoesNotConfirmIt`, `TestRevokedCertificateExitsAsUnauthenticated`. `TestKnownBugTokensOnCutOffNode` shows what remains.
- **Cost and limits:** A restarted node refuses all tokens until it reaches the metadata leader, a node that has one, or a majority. `token create` and `token revoke` wait for one more heartbeat.

## Why the rest has no fix

Take two runs in which the same nodes lose contact with the metadata group at the same moment. In the first its voters are dead. In the second they
are behind a partition, and revoke a token. The cut-off nodes receive the same messages in both, so they answer alike: accepting the token is K8 in the second
run, and refusing it is K12 in the first. This holds for one node and for a majority. The length of the lease only moves time from one to the other.

The only other way is for a revocation to wait until every lease has expired. It would then succeed 10 minutes late, or never beside a majority that
renews its own leases, and the token would work for just as long. `token revoke` instead applies at once where it can, and names the other nodes.

## Resolution

K8 is closed: `token revoke` exits with 0 only once no member accepts the token. Tests: `TestRevocationIsCertainOnlyOnceTheLeaseOfACutOffNodeHasExpired`, `TestTokenRevokeSucceedsOnlyOnceTheRevocationIsCertain`. See [token revocation](../token-revocation.md). K12 is a limit of the failure model.
