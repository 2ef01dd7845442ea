# K7: unbounded health requests

- **Found by:** an independent tester of recorded histories, after a review (a model).
- **Symptom:** Requests without a credential took twice the memory limit.
- **Cause:** gRPC buffered 16 MiB per call.
- **Fix:** A request is refused by its header above 4 KiB.
- **Test:** `TestOversizedHealthRequestIsRefused`.
- **Cost:** None known.
