# overload-1: a burst of pushes exceeds the memory limit (open)

- **Found by:** an independent tester of overload (a model).
- **Symptom:** 12 MiB for 300 to 500 followers took up to 2.6 GiB at a limit of 768 MiB, and delayed writes by 6 s.
- **Cause:** Each subscriber encodes its own copy without a reservation. Only a stalled stream is charged.
- **Fix:** Not attempted yet.
- **Test:** `TestQueuedPushesCountTowardTheClientBudget` in `internal/consumer/push` expects the failure.
