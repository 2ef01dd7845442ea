# apps-4: cursors of range reads held a long filter in full

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After a reconciliation with 200 prefixes of 200 bytes, the 512 cursors were too large for `POST /v1/follow`.
- **Cause:** A range reader dropped the hashes of [guards-11](guards-11-cursors-repeat-the-filter.md) from its selection.
- **Fix:** It keeps them.
- **Test:** `TestCursorOfRangesHashesALongFilter`.
- **Cost:** None.
