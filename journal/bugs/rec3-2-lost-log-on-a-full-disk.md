# rec3-2: a node with a damaged log exited on a full disk

- **Found by:** an independent tester of the core (a model).
- **Symptom:** The start ended with `mkdir damaged-...: no space left on device`, and the node stayed down after space was freed.
- **Cause:** The move of its files bypassed the filesystem wrapper that waits for space.
- **Fix:** The move uses that wrapper. A stop ends the wait with exit code 0, and the next start repeats the move.
- **Test:** `TestScenarioNodeThatLostItsLogWaitsForSpaceToMoveItsFiles`.
- **Cost:** The node listens on no port while it waits.
- **Limit:** Linking the moved files as sources for repairs does not wait, because it copies a file that it cannot link. The files stay in `damaged-*`.
