# ops3-6: a move whose target died during the history copy was not abandoned

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The dead target stayed a fourth voter for the repair grace, so the stop of one of the three complete replicas ended the quorum.
- **Cause:** The planner gave up only on targets without a vote, but a target votes before it has the history.
- **Fix:** A target that is down is also replaced if it is an extra voter beside a source that is current and complete. The leader then takes its vote. The target is the last desired node; if an eviction of the preferred leader has reordered them, another voter that is down can be replaced instead, which costs a copy and no data.
- **Test:** `TestMoveToPromotedTargetThatIsDownIsAbandoned`.
- **Cost:** A target that restarts for more than 5 s loses its partial copy.
