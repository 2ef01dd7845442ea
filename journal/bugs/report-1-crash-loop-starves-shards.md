# report-1: a crash-looping member left shards unread beside healthy members

- **Found by:** an independent tester who adapted public fault reports (a model), at `8e7ec58`. A later run of that tester's script showed that it was still open, and unlisted.
- **Symptom:** A third member was killed 0.2 s after each start, for 20 s. 6 of 275 changes reached no member for over 5 s. In the coordinator's simulation, where the third member
  reads nothing, some shards stayed unread for the whole loop.
- **Cause:** Each run is a new member, and counts for a lease after its death. A freed shard goes to a member with a vacancy, which is the newest run. The bound held per failure, but not per shard.
- **Fix:** A member is established once it has sent heartbeats for a lease. For 4 s after the expiry of one that was not, only established members gain shards, if there is one.
  The script's slowest change then took 2.1 and 1.7 s.
- **Rejected:** A probation for every join would delay each by a second or more. Taking the shards from all new members, the first version, would move a starting fleet's shards
  to its oldest member and back after one crash. Acting on a late heartbeat instead of an expiry would do so on any loaded machine.
- **Tests:** `TestCrashLoopLeavesNoShardUnreadBeyondTwoLeases`, `TestNewMembersKeepTheirShareWhenAnotherCrashes`.
- **Limits:** A loop is known only from its first expiry, so at its start a shard can pass through two dead members: 4.05 s in the simulation, with restarts after 0.1 s.
  A loop under one `GroupMember`, with restarts within the lease, is one member to the coordinator, so this rule does not apply: see [group-1](group-1-crash-loop-under-one-id.md).
