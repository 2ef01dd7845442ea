# tfix-4: cluster init exited with 4 for the cluster that it had founded

- **Found by:** an independent tester of the latest fixes (a model).
- **Symptom:** The command was sent to a node outside `--join`, and the founder paused just after another node had joined.
- **Cause:** That node passes a repeated request on only if the founder answers. Otherwise it found another node in a cluster, and refused.
- **Fix:** It waits for the founder.
- **Test:** `TestRepeatedInitOutsideJoinListWaitsForASilentFounder`.
- **Cost:** A mistaken `init` on such a node, before it has joined, exits with 5 instead of 4 while the first `--join` node is down.
