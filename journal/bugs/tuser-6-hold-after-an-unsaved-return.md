# tuser-6: tuser-3 remained if the hold was placed after the run

- **Found by:** an independent tester of the fixes of groups and the command line (a model).
- **Symptom:** The cursor got `resnapshot` under the new hold.
- **Cause:** A return was replicated at once only if the group had a hold.
- **Fix:** The start or return of every group is replicated before the answer, unless that takes over a second ([app3-5](app3-5-return-waits-for-a-full-disk.md)).
- **Test:** `TestReturnOfAGroupThatIsHeldOnlyLaterIsReplicated`.
- **Cost:** A group's heartbeats in its first second wait for a commit or a quorum check, which concurrent groups share.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
