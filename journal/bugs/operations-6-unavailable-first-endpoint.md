# operations-6: unavailable first endpoint

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** `status` and `confirm-disk` failed if the first endpoint was a wiped node.
- **Cause:** The first endpoint that accepted a connection decided.
- **Fix:** After `unavailable`, which means that nothing was applied, the next endpoints are asked.
- **Tests:** `TestAdminCommandPassesAnUnavailableEndpoint`.
