# combined-8: `token revoke --wait` succeeded for a token that a recovery had restored

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** The command exited with 0, and the token could write.
- **Cause:** It polled only a version, and a recovery raises every version.
- **Fix:** `CheckRevocation` refuses a version from before the last recovery, and the command exits with 7. [Unconfirmed metadata](../unconfirmed-metadata.md) accepts no token meanwhile.
- **Tests:** `TestRecoveredTokensWaitForTheConfirmation`.
