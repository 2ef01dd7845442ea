# tcli-4: a short timeout ends the wait of token create early

- **Found by:** an independent tester of the fixes of the command line (a model).
- **Symptom:** `token create --timeout 2s` succeeded after 1.55 s. For under a second, a node that had just been cut off answered the token with `unauthenticated` instead of `unavailable`.
- **Cause:** A node trusts its tokens for 2 s because the creation waits that long for it ([rec-1](rec-1-token-creation-ends-with-its-leadership.md)). With a deadline below 2.67 s, `shortenDeadline` ends the wait sooner, so that the secret still reaches the caller.
- **Fix:** If a member has not confirmed the token, the response carries the rest of the 2 s in `remaining_wait_ms`, and the command waits that long before it prints the secret. Earlier releases neither set nor read the field.
- **Test:** `TestTokenCreationWithAShortDeadlineWaitsForItsNodes`, `TestCutOffNodeDoesNotCallATokenUnknownAfterItsRemainingWait`, `TestTokenCreateWaitsForUnconfirmedNodes`.
- **Cost:** While a member is down, the command takes 2 s, even with a shorter `--timeout`. A caller of the RPC that ignores the field can still get `unauthenticated` during that time.
