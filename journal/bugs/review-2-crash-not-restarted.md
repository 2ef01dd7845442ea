# review-2: The systemd unit did not restart a crashed node

- **Found by:** an independent reviewer of the dependencies (a model).
- **Symptom:** A node that ran out of memory stayed down.
- **Cause:** The runtime exits with 2, which the unit takes for a configuration error.
- **Fix:** `serve` selects the traceback level `crash`, which ends with SIGABRT. The unit disables core dumps.
- **Test:** `TestCrashedNodeDoesNotExitWithUsageCode`.
- **Cost and limits:** A crash prints every goroutine. A certificate that is unreadable at the start still gives 2.
