# operations-7: cancel is undone

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** A waiting `node remove` reverted `node drain --cancel`.
- **Cause:** `--wait` repeated the request.
- **Fix:** The command sends it once and then reads the status. It exits with code 4 after a cancellation.
- **Tests:** `TestWaitingCommandDoesNotRevertCancellation`.
