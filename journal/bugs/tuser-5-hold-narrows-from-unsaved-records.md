# tuser-5: a hold released a group's replicated cursor

- **Found by:** an independent tester of the fixes of groups and the command line (a model). The last release has it too.
- **Symptom:** A held group returned, and died with the metadata leader within 10 s. Its next run got `resnapshot`.
- **Cause:** The hold followed the newest record, which stays unsaved for up to 10 s. The next coordinator continued from the older, expired cursor.
- **Fix:** A hold also covers the replicated record of a group.
- **Test:** `TestHoldKeepsTheReplicatedCursorOfAGroup`.
- **Cost:** A hold narrows up to 10 s later.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
