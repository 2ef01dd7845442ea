# tfix-4: cluster init exited with 4 for the cluster that it had founded

- **Found by:** an independent tester of the latest fixes (a model).
- **Symptom:** The command was sent to a node outside `--join`, and the founder paused just after another node had joined.
- **Cause:** That node passes a repeated request on only if the founder answers. Otherwise it found another node in a cluster, and refused.
- **Fix:** A node that finds any `--join` node in a cluster passes the request to that one, which compares the request ID.
- **Test:** `TestRepeatedInitBesideASilentFounderReachesAnotherMember`.
- **Cost:** None.
