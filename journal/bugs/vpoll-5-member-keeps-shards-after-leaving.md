# vpoll-5 (open): a polling member with its own cursors that has changed nodes keeps its shards after `is_leaving`

- **Found by** an independent model tester of the fixes of `Poll`. Earlier code has it too.
- **Symptom:** the member moved to another node and left 3 s later. Its shards were unread for all 20 s tried; by reading, until the first node's session expires after a minute.
- **Cause, by reading:** processes of a member with its own cursors do not replace each other, and `recordDeparture` ends only the last one. The other parked session joins again.
- **Not fixed,** and no change was tried. The coordinator must end every process of the member, while a restarted member with that ID can still join.
- **Test:** `TestMemberThatHasChangedNodesReleasesItsShardsWhenItLeaves`, an expected failure.
