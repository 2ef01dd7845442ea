# adoption-6: A group without members was shown as current

- **Found by:** An independent tester (a model).
- **Symptom:** 5 s after its only member had stopped and 200 keys were written, `consumer list` showed the group as online, with 0 members and no lag.
- **Cause:** A group's lag was computed at its last request and stored as a report, and a report counted as online for 30 s.
- **Fix:** The lag is computed when it is listed, from the confirmed cursors and the shards' present generations. A group is online only while it has a member.
- **Same kind:** A killed member, a new coordinator, and a cursor from the middle of a snapshot, which counted as current while its target was the newest root.
- **Tests:** `TestGroupWithoutMembersIsOfflineAndBehind`, `TestGroupWithoutMembersIsNeverCurrent`, `TestShardIsBehindUntilItsSnapshotIsConfirmed`.
