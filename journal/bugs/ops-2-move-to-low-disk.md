# ops-2: a move to a node with 5 to 10% free never ended

- **Found by:** an independent tester of the operator's procedures (a model).
- **Symptom:** `node remove` never finished: its target voted, and then failed every copy of the history.
- **Cause:** The planner accepted a target with 5% free and abandoned it below the reserve, but a copy stops below twice the reserve.
- **Fix:** The planner uses the copy's threshold too, both to choose a target and to abandon one that lacks a vote or its history.
- **Test:** `TestNodeThatCannotCopyHistoryReceivesNoReplicas`, `TestMoveToTargetWithoutCopySpaceIsAbandoned`.
- **Cost:** A disk of up to 80 GiB needs 10% free to receive replicas, also in a repair. From 160 GiB on nothing changes.
