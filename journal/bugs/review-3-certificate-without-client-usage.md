# review-3: A certificate without the client usage was adopted

- **Found by:** an independent reviewer of the dependencies (a model).
- **Symptom:** After such a renewal no peer connection could be opened.
- **Cause:** `Verify` checks only the server usage by default.
- **Fix:** A node verifies its certificate once for each usage.
- **Test:** `TestReloadRefusesCertificateWithOneUsage`.
- **Cost and limits:** None.
