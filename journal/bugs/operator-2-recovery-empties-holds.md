# operator-2: a recovery kept a hold, and dropped its history

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** The cursor of a consumer with a hold of an hour got `resnapshot` after the plain retention.
- **Cause:** The holds came from the newest node, and the slots from an older replica. The next round rebuilt the ranges from those slots.
- **Fix:** The recovery gives each hold a slot without an owner that has every existing root, as does a hold that is placed before the [confirmation](../unconfirmed-metadata.md). No root expires until then. Keeping only the hold's known ranges would miss a slot that was reopened in the lost entries. The cost is the history that exists at the recovery, for the hold's limit.
- **Tests:** `TestHoldKeepsTheRootsOfSlotsThatARecoveryHasLost` and `TestRecoveryKeepsTheHistoryOfALostHold`.
