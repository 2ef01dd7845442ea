# vpoll-2 (open): a poll with stored cursors of a node that is cut off takes 10 s

- **Found by** an independent model tester of the fixes of `Poll`. It is the remainder of history-3.
- **Symptom:** with `wait=1s` and cursors to confirm, 503 after 10 s. After a lost response, 200 after 11 s.
- **Cause, by reading:** `confirmLastResponse` has the embedded client's timeout. `takeSession` waits as long for the superseded session to leave its group.
- **Not fixed.** Two changes were considered, and neither was tried. A deadline of `wait` plus a second would fail polls with `wait=0` during every election. Not waiting for the superseded session would let its departure race with the join of its replacement, under the same member ID.
- **Test:** `TestConfirmingPollOfACutOffNodeReturnsAfterItsWait`, an expected failure, for the first variant.
