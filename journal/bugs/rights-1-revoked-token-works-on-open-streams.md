# rights-1: A revoked token still wrote after `token revoke` had exited with 0

- **Found by:** an independent model tester.
- **Symptom:** New requests on a Go client's open streams succeeded for up to 0.9 s after the command.
- **Cause:** A running request looked its token up once per second, and a node confirmed a revocation as soon as it had saved it.
- **Fix:** Each token has a `Revocation` with the contexts of its running requests. A node cancels them before it publishes a state that lacks the token, or that removes the node, and so before it can confirm that state.
  Looking the token up at each use was rejected, since every path that sends or receives would need the call, and all of them already obey the context. Delaying the command by a second would only have assumed that the timers are punctual.
- **Test:** `TestRevocationEndsRunningRequestsBeforeItIsConfirmed`.
- **Cost and limits:** A map entry per running request of a token. A write that was proposed before the revocation may still apply. The end of a node's token lease is still polled, which the command's wait allows for.
