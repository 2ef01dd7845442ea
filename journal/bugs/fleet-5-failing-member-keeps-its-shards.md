# fleet-5: a member that cannot load its cursors keeps its shards (open)

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** Three healthy members got 4, 3 and 1 of 16 shards, and the other 8 were still unread after 349 s.
- **Cause:** The retry loop of `LoadCursors` ignores new assignments, and its failures do not count as a stall.
- **Fix:** Not attempted yet.
- **Test:** `TestMemberThatCannotLoadCursorsReleasesReassignedShards` in `client` expects the failure. It covers the ignored assignment, not the stall timeout.
