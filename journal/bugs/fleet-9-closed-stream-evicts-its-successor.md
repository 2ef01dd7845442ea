# fleet-9: a closed stream evicts its member's next stream (open)

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** A member with `keep_alive` left a paused node. When that node continued, the reopened stream ended with `condition_failed`.
- **Cause:** The coordinator records a process only at its first keep-alive, so it takes the older stream for the later one.
- **Fix:** Not attempted yet.
- **Test:** `TestClosedStreamDoesNotEvictItsSuccessor` in `internal/consumer/group` expects the failure.
