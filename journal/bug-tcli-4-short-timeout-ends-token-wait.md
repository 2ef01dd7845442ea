# tcli-4: a short timeout ends the wait of token create early (open)

- **Found by:** an independent tester of the fixes of the command line (a model).
- **Symptom:** `token create --timeout 2s` succeeded after 1.55 s. For under a second, a node that had just been cut off answered the token with `unauthenticated` instead of `unavailable`.
- **Cause:** A node trusts its tokens for 2 s because the creation waits that long for it ([rec-1](bug-rec-1-token-creation-ends-with-its-leadership.md)). With a deadline below 2.67 s, `shortenDeadline` ends the wait sooner, so that the secret still reaches the caller.
- **Fix:** None. Two were considered and not built, since each is worse than the wrong code. Waiting past the deadline loses the secret of a committed token. Refusing such a deadline fails calls that succeed within milliseconds on a healthy cluster.
- **Test:** `TestTokenCreationWithAShortDeadlineWaitsForItsNodes`, an expected failure.
- **Cost:** None.
