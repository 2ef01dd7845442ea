# guards-6: A resumed node called a valid token unauthenticated

- **Found by:** an independent tester of access control (a model).
- **Symptom:** A token that was created during the pause got an error that no client retries.
- **Cause:** The node took its last known leader as proof that its tokens were current.
- **Fix:** That proof lasts 2 s, the time for which `token create` waits for a node. After it, an unknown token gets `unavailable`.
- **Test:** `TestEvidenceOfLeaderAgesWhileNodeDoesNotRun`.
- **Cost and limits:** A node with late heartbeats answers `unavailable` to an invalid token. A `token create` with a timeout below 2 s waits less.
