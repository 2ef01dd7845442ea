# app3-5: a held group that returned got no shards while the disks were full

- **Found by:** an independent tester of the clients and connectors (a model). The fix of [tuser-3](tuser-3-return-with-own-cursors-is-unsaved.md) caused it.
- **Symptom:** A group with its own cursors got no key in 30 s, although scans worked.
- **Cause:** Every heartbeat waited until the group's record was proposed, which an earlier entry without a commit prevented.
- **Fix:** Exactly the heartbeats within one heartbeat timeout of the return wait. That also covers a second member, which was answered while the record was in flight. After that second a group has the guarantee of a named consumer ([app3-7](app3-1-new-reporter-is-unsaved.md)).
- **Test:** `TestReturnWaitsForItsCommitForOneHeartbeatTimeout`, `TestSecondMemberWaitsForTheCommitOfTheReturn`. With full disks, the group now gets its keys in 1.1 s.
- **Cost:** That second.
- **Resolution:** The tests were deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
