# fleet-4: `Close` during a slow handler call blocked the group

- **Found by:** an independent model tester.
- **Symptom:** A member with stored cursors called `Close` during a handler call of 2 s, and waited for `Follow`. Its shards stayed blocked until an operator removed it.
- **Cause:** `Close` waited a second for members, and then closed the connections that their last heartbeat needs.
- **Fix:** If members remain after that second, the connections close when the last has left, whose release of exclusive leases then has its whole timeout. Waiting for them inside `Close` was rejected, because a handler may be the caller.
- **Test:** `TestMemberLeavesAfterAHandlerCallThatOutlastsClose`.
- **Cost and limits:** A handler that never returns keeps the connections. A program that exits without waiting for `Follow` can still block the shards.
