# fleet-1: a new assignment discarded a handler's error

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** A member with its state in memory failed halfway through a batch while another joined. `Follow` continued without an error, and the copy stayed wrong.
- **Cause:** An assignment, and an expired lease, ended the follower by cancelling its context. Only the first cause of a context counts, and the group retried that one.
- **Fix:** The follower's context now ends only with `Follow`; an assignment or an expired lease [pauses it](../follower-pause.md). An error that follows another end, such as a cancellation,
  is wrapped beside that cause, and errors that would have been retried reach `OnError` before each pause or return. Examining the error before the cancellation was rejected: with `Concurrency`,
  another worker can still cancel first.
- **Test:** `TestHandlerErrorDuringAnAssignmentReachesTheCaller`, `TestHandlerErrorAfterTheLeaseHasExpiredEndsFollow`, `TestHandlerErrorAfterCancellationIsPartOfTheResult`.
- **Cost:** After a cancellation the result may be a wrapped `context.Canceled`, which needs `errors.Is`. An expired lease no longer cancels the context of the calls that are running.
