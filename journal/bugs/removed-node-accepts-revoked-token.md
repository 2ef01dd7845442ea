# `token revoke` succeeds while a removed node accepts the token (fixed)

- **Found by:** a test of token revocation (a model).
- **Symptom:** A node was cut off and removed. `token revoke` exited with 0, and the node accepted the token for up to 10 more minutes. Removed nodes that
  reach each other could renew their leases without limit, and the command's own advice for that case was to remove them.
- **Cause:** Only members were asked to confirm. Removal changes the membership on the nodes that hear of it.
- **Fix:** A removed node's record has `may_hold_token_lease`, and the node counts as a member for revocations until that is cleared. The metadata leader
  clears it when the node's heartbeat shows that it has its own removal, or when the removal is certain by the rule for revocations. A node that has its removal refuses all tokens.
- **Also fixed:** Each revocation restarted the wait of all earlier ones, so `--wait 11m` could expire. The leader keeps one start time for each version.
- **Test:** `TestRevocationWaitsForTheLeaseOfARemovedNode`, `TestRevocationDoesNotWaitForANodeThatKnowsOfItsRemoval`,
  `TestRemovedMajorityKeepsARevocationUncertainUntilItIsDeclaredStopped`, `TestLaterRevocationDoesNotDelayAnEarlierOne`.
- **Cost and limits:** For 10 minutes after the removal of a dead node, `token revoke` exits with 7, as it did before the removal. Dead nodes that were a majority of the
  oldest members look exactly like a cut-off majority, so only an operator can end that wait: `node remove --stopped`.
