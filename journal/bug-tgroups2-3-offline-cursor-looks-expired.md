# tgroups2-3: a young cursor of a group that was offline looks expired (open)

- **Found by:** an independent tester of the fixes of consumer groups (a model). The fix of cons-1 caused it; the last release has no such repair at all.
- **Symptom:** The repair of [K1](bug-K1-late-batch-of-dead-member.md) was skipped, and a shared copy kept 4 of 10 old values. The group had been offline and its shard idle for 0.9 of the retention; then writes resumed and the metadata leader restarted.
- **Cause:** Only a group with contact gets a record, so nothing stores when an offline group's cursor is superseded. The next coordinator uses the last contact.
- **Fix:** None yet. `TakeRecords` could also record a group when one of its cursors is first superseded.
- **Test:** `TestUnconfirmedBatchRewindsToACursorThatWasSupersededWhileItsGroupWasOffline`, an expected failure.
- **Cost:** None.
