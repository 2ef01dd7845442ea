# usage-5: the billing example ignored a corrected delivery

- **Found by:** an independent tester of everyday use (a model).
- **Symptom:** A delivery was undone and recorded with another amount. The ledger kept the first one, and listed no rejection.
- **Cause:** `applyBatch` treated every conflict on the parcel ID as a repetition, and did not compare the rows.
- **Fix:** A delivery that differs from its parcel's charge goes to `rejections` with both amounts, and a warning is logged.
- **Rejected:** Replacing the charge. An undo and the archiving of a delivery are the same delete, so the reuse of an archived parcel's ID would silently erase a valid charge, which may have been invoiced.
- **Cost:** One more query per repeated delivery. A person corrects the charge.
- **Test:** `TestDeliveryThatDiffersFromItsChargeIsRejected` in `examples/billing`.
