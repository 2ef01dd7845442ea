# history-1: a parked poll delivered an old batch after a newer one

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** A member with stored cursors left a node that was cut off, caught up on another, and returned. The first node delivered an older value, which the copy kept, with `caught_up`.
- **Cause:** The lease was tested before the handler waited for the next poll, and after an empty response any poll continued the session.
- **Fix:** The two rules in [the design](../poll.md#sessions-of-members). A member with its own cursors no longer continues a session that lacks one of its cursors, and a poll closes all other sessions of its member on that node.
- **Cost:** A heartbeat per poll with stored cursors; the design has the measurements.
- **Test:** `TestMemberThatReturnsToANodeGetsNoOlderBatch` and `TestPolledCopiesEqualTheWrites` in the simulation; `TestPagesOfAnUnprovenSessionAreNotContinued`.
