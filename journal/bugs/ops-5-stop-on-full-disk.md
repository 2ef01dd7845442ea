# ops-5: SIGTERM to a node without free space ended it with exit code 1

- **Found by:** an independent tester of the operator's procedures (a model).
- **Symptom:** A node whose log waited for space exited with 1 and `no space left on device`.
- **Cause:** The stop ends the wait, and the log returned that write's error when it closed.
- **Fix:** A lack of space while closing is no failure: such a write was never acknowledged.
- **Test:** `TestScenarioNodeThatWaitsForSpaceStopsCleanly`.
- **Cost:** None.
