# K12: A cut-off node refuses valid tokens (limit of the failure model)

- **Found by:** reviewers of security (a model).
- **Symptom:** Without the metadata group and half the nodes, a node refuses every token after 10 minutes or a restart.
- **Cause:** Its lease on the token list expires, since it cannot know of a revocation.
- **Fix:** None is possible beside K8; [that entry](K8-restart-renews-token-lease.md#why-the-rest-has-no-fix) shows why.
- **Test:** `TestKnownBugTokensOnCutOffNode`, an expected failure.
- **Resolution:** This is [a limit of the failure model](../../docs/guarantees.md#limits), and the test above was deleted. [Token revocation](../token-revocation.md) has the design.
