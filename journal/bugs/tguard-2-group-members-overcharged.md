# tguard-2: filtered group members were charged 20 times their memory

- **Found by:** an independent tester of the memory fixes (a model). The fix of [guards-11](guards-11-cursors-repeat-the-filter.md) caused it; no release has it.
- **Symptom:** 57 members with 50 short prefixes took the whole budget for streams, and the node refused even a watch.
- **Cause:** Each was charged for the cursors of all 512 shards, and a hashed filter for 16 KiB.
- **Fix:** A member is charged at each assignment for its own shards, and a hashed filter for its hashes.
- **Test:** `TestGroupMembersAreChargedForTheirOwnShardsOnly`.
- **Cost:** A member that gains shards can end with `overloaded`.
