# tend-2: a leader that loses large packets stays if every follower has a slow disk (open)

- **Found by:** an independent tester of the fixes of handovers and undo (a model).
- **Symptom:** With syncs of 120 ms on all nodes, its shards took no write for 70 s. With 90 ms it yields.
- **Cause:** A follower whose write has waited for 250 ms reports a stall, and is no reason to yield.
- **Fix:** None tried. Excluding only the followers that have yielded or whose sync is overdue may suffice.
- **Test:** `TestLeaderThatLosesEntriesYieldsBesideTwoSlowFollowers` expects the failure.
- **Cost:** None.
