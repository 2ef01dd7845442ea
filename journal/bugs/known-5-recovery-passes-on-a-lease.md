# known-5: a recovery passed on an exclusive lease

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** The survivor had missed a grant, and a second member got the shard of a paused one.
- **Cause:** The coordinator took the recovered record for the latest one.
- **Fix:** That of [site-5](site-5-lost-lease-has-two-holders.md), which is the same bug.
- **Tests:** `TestRecoverKeepsAnExclusiveShardFromASecondMember`.
