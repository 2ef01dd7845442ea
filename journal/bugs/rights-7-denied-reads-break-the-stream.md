# rights-7: Denied reads broke a Go client's stream

- **Found by:** an independent model tester.
- **Symptom:** 30,000 concurrent reads outside a token's 256 prefixes ended with `unavailable`, as did a permitted one. The node grew to 790 MiB.
- **Cause:** Each refusal listed all prefixes, and counted as 0 bytes, so a message of responses exceeded 16 MiB.
- **Fix:** Errors are bounded, as for [rights-2](rights-2-refused-oversized-keys-exhaust-memory.md). They count in the size of their message, and in the budget.
- **Test:** `TestErrorIsBoundedWhereItIsBuilt`.
- **Cost and limits:** None.
