# vpoll-1: a Python or TypeScript member that stops before its first assignment does not leave

- **Found by** an independent model tester of the fixes of `Poll`. The fix of tclient-8 caused it; no release has it.
- **Symptom:** a member with stored cursors joined a running group and stopped at once. The other member lost half of its shards for 59 s.
- **Cause:** the packages took an `assignment` as the sign that they had joined, and sent no `is_leaving` without one. A node now withholds the first, empty assignment, while its parked follow gains the leases.
- **Fix:** a member leaves after any poll that was not refused, also one that timed out or was aborted. It ignores `not_found`.
- **A wrong first version** also made a TypeScript follower without a group try to leave one, which threw at its stop. The full CI run found that.
- **Cost:** a member that stops without ever having reached a node now waits for its timeout.
- **Test:** `TestMemberLeavesBeforeItsFirstAssignment`.
