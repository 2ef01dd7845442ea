# rights-8: a revoked polling member kept its shards for a minute

- **Found by:** an independent tester of rights (a model).
- **Symptom:** The replacement token's member got no shard for 62 s.
- **Cause:** A session's context was detached from its request, and so from the periodic check of the token.
- **Fix:** `auth.DetachContext` keeps that check.
- **Test:** `TestRevocationEndsAParkedMembership` in the simulation.
