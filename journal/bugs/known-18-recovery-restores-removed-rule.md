# known-18: a recovery restored a removed expiry rule, or a revoked token

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** The rule deleted 50 of 50 records within 2 s of the recovery, before the operator could repeat the removal. A revoked token could write again.
- **Cause:** The recovered state took effect at once.
- **Fix:** [Unconfirmed metadata](../unconfirmed-metadata.md) expires no record and accepts no token.
- **Tests:** `TestRecoveredExpiryRuleWaitsForTheConfirmation` and `TestRecoveredTokensWaitForTheConfirmation`.
