# usage-5: the billing example ignores a corrected delivery (open)

- **Found by:** an independent tester of everyday use (a model).
- **Symptom:** A delivery was undone and recorded with another amount. The ledger kept the first one, and listed no rejection.
- **Cause:** `applyBatch` treats every conflict on the parcel ID as a repetition, and does not compare the rows.
- **Fix:** Not attempted yet.
- **Test:** `TestCorrectedDeliveryIsChargedOrRejected` in `examples/billing` expects the failure.
