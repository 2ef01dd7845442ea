# tools-7: a group's first poll had `caught_up` although everything was missing

- **Found by:** an independent tester of the connectors (a model).
- **Symptom:** A job that polls until `caught_up` got an empty assignment with that flag, and ended without its records.
- **Cause:** A member cannot tell a stand-by's empty assignment from one that precedes the division of the shards, or a handover.
- **Fix:** The coordinator says whether an assignment is incomplete: the group is forming, a shard of the member waits for its former holder, or a shard is blocked. `caught_up` needs a complete one.
- **Cost:** While any shard of a group is blocked, no member's poll has `caught_up`.
- **Test:** `TestMemberIsNotCaughtUpBeforeItHasItsShards` in the simulation.
