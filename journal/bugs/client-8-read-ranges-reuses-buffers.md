# client-8: `ReadRanges` overwrote slices that its handler kept

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** over a third of 100,000 retained keys held other bytes afterwards.
- **Cause:** the page, its slices and its buffer were reused.
- **Fix:** each page is new, and each hash has its own bounds.
- **Test:** `TestHandlerOwnsRangePages`.
- **Cost:** one buffer allocation per page, in the gateway too; not measured.
