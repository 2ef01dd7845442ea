# rec-1: a new token was refused as unknown after a handover

- **Found by:** an independent tester of the core under recorded load (a model).
- **Symptom:** For under 2 s, a node that had just been cut off answered a new token with `unauthenticated` instead of `unavailable`.
- **Cause:** A node trusts its tokens for 2 s, because `token create` waits that long for it. That wait ended early with the metadata leadership.
- **Fix:** The wait outlasts the leadership.
- **Test:** `TestTokenCreationWaitsForItsNodesAfterALeadershipEnds`.
- **Cost:** If the former leader stops within those 2 s, the command exits with 7, and the token must be revoked and created again. The finder's script, which stops it, now ends that way; its control passes.
