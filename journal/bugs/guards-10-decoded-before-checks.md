# guards-10: decoded before checks

- **Found by:** an independent tester of limits (a model).
- **Symptom:** Bodies expanded to many times their reservation.
- **Cause:** Elements were built before counts and rights were checked.
- **Fix:** Both are checked first.
- **Test:** `TestOversizedParameterListIsRefused`, `TestBatchOperationsAreCountedBeforeTheyAreBuilt`, `TestBatchWithoutTheWriteRightIsNotRead`, `TestPackedListCountsAsNestedMessages`. Each fails without its check.
- **Cost:** An HTTP batch is parsed once more; not measured.
