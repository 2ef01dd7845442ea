# history-5: reads of the past fail beside a paused node (open)

- **Found by:** an independent tester of history reads (a model).
- **Symptom:** With one of three nodes paused, `get --at` and `history` exited with 5, while `get` took 0.8 s.
- **Cause:** `callShards` and `callOperations` each start at the preferred leader, and wait 5 s for it. Neither detects a silent node.
- **Fix:** Not attempted yet.
- **Test:** `TestPastReadSucceedsBesideAPausedLeader` in `internal/simulation` expects the failure.
