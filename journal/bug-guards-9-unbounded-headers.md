# guards-9: unbounded headers

- **Found by:** an independent tester of limits (a model).
- **Symptom:** Large HTTP headers exhausted memory.
- **Cause:** They are parsed before any check.
- **Fix:** Bytes between requests beyond 16 KiB are charged to the budget.
- **Test:** `TestLargeHeadersAreChargedUntilTheyEnd`.
- **Cost:** Not measured.
