# operations-5: `safe-to-stop` counts empty node

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** `safe-to-stop` counted a node that had just restarted empty.
- **Cause:** The leader's view of a follower outlasts that process by 0.5 s.
- **Fix:** In `safe-to-stop` and `status`, a voter counts only if its own report also lists a serving replica with a leader.
- **Tests:** `TestChecksCountOnlyVotersThatCanAppend`.
