# tgroups-4: A cursor's age was lost after changes of the coordinator

- **Found by:** An independent tester of consumer groups and holds (a model).
- **Symptom:** [cons-1](cons-1-rewind-to-expired-root.md) returned after two restarts of the metadata leader: a caught-up member got `resnapshot`. Release 46be621 passes.
- **Cause:** A coordinator took the time of the group's last record as a lower bound of when an undated cursor was superseded. That is wrong if the record's writer could not date
  the cursor either, and if a confirmation or a rewind had replaced the cursor with another old one since that record.
- **Fix:** In those three cases the shard's progress stores the bound.
- **Test:** `TestCursorAgeOutlivesSeveralCoordinators`.
- **Cost:** One more field per shard of a group, which earlier releases ignore.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
