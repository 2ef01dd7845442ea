# rights-6: reads of past values exceed the client budget (open)

- **Found by:** an independent tester of tokens (a model).
- **Symptom:** 400 concurrent reads of 1 MiB held 400 MiB of a budget of 192 MiB, and the node closed connections that were not stalled.
- **Cause:** `past_service.go` reserves no memory before it reads. The response is charged once it exists.
- **Fix:** Not attempted yet.
- **Test:** `TestPastReadsStayWithinTheClientBudget` in `internal/simulation` expects the failure.
