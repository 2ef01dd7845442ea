# vpoll-6: at the membership limit, one lost response expels a polling member

- **Found by** an independent model tester of the fixes of `Poll`. The new limit of parked memberships caused it; no release has it.
- **Symptom:** beside about 520 other members on a 512 MiB node, a member lost one response, and got `overloaded` for 58 s.
- **Cause:** its repeated poll closed its parked session, and the replacement was admitted like a new member. Concurrent joins exceed the limit, so the freed bytes did not suffice.
- **Fix:** the limit applies only to a poll whose member has no parked session on the node. Counting running sessions too was rejected: a new member could still take the bytes between the two sessions.
- **Limit:** a member whose connection breaks during a poll loses its session, and then counts as new.
- **Cost:** one more map lookup per poll of a member.
- **Test:** `TestMemberThatLosesAResponseIsServedAtTheMembershipLimit`.
