# tools-10: other consumers' polls evicted a group's running members

- **Found by:** an independent tester of the connectors (a model).
- **Symptom:** Beside 120 displays, two slow members kept taking each other's shards: 15,393 repeated changes, and 2,370 of 4,000 records in 70 s.
- **Cause:** The eviction of a parked session ended its membership.
- **Fix:** Evicting a member restarts only its follower, which frees the pages. Memberships have their own eighth of the budget, beyond which a new member gets `overloaded`.
- **Rejected:** Evicting members last. A few members with a backlog fill the share of a small node. Never evicting them lets parked pages fill the budget.
- **Test:** `TestEvictionEndsNoMembership` in the simulation, and `TestParkedMembershipsAreRefusedAndNotEvicted`.
