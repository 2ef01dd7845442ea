# tgroups2-3: a young cursor of a group that was offline looked expired

- **Found by:** an independent tester of the fixes of consumer groups (a model). The fix of cons-1 caused it; the last release has no such repair at all.
- **Symptom:** The repair of [K1](K1-late-batch-of-dead-member.md) was skipped, and a shared copy kept 4 of 10 old values. The group had been offline and its shard idle for 0.9 of the retention; then writes resumed and the metadata leader restarted.
- **Cause:** Only a group with contact gets a record, so nothing stored when an offline group's cursor was superseded. The next coordinator used the last contact.
- **Fix:** The leader adds that time to the replicated record with a `GroupUpdate`. While a cursor stays current it raises the lower bound every 1% of the retention (at least 15 s), because writes can also resume during the failover. A new record would not do: its time is the last contact, so it would be dropped as a repeat, and it lacks the end generations of a hold.
- **Test:** `TestUnconfirmedBatchRewindsToACursorThatWasSupersededWhileItsGroupWasOffline`, `TestCursorAgeOfAnOfflineGroupIsReplicated`. On three nodes with a retention of 60 s, a reconstruction of the case left 10 of 10 old values before the fix, and none with the fix or without the restart.
- **Cost:** One metadata update per offline group with an idle shard, every 14 minutes by default. No new field.
- **Resolution:** The tests were deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
