# rights-13: a denied prefix deletion reported an unknown outcome

- **Found by:** an independent tester (a model).
- **Symptom:** With a token for another prefix, `del --prefix --force` exited with 7 in 38 of 40 attempts, and did not name the right.
- **Cause:** The first refusal cancelled the steps of the other shards, whose outcomes were then unknown.
- **Fix:** A failure cancels only calls that change no key.
- **Cost:** After one shard's failure, the command waits for the first steps of the others.
- **Tests:** `TestDeniedDeletionNamesTheMissingRight`.
