# hold-3: a new group's lag was overstated

- **Found by:** a developer of the project (a model), from a lead.
- **Symptom:** In a package test, a group without a confirmed cursor had a lag of 29 hours at its first heartbeat. That lag is documented as a lower bound, and feeds the alerts and the time until expiry.
- **Cause:** A missing cursor was dated like generation 0, by the start of the coordinator's timeline.
- **Fix:** It is dated by the first record in which the shard has changes and no cursor.
- **Test:** `TestLagOfANewGroupCountsFromItsFirstHeartbeat`, `TestCursorOfAnEmptyShardKeepsItsAgeInANewGroup`.
- **Cost:** None.
