# tools-8: a polling member with stored cursors was stuck after a restore

- **Found by:** an independent tester of the connectors (a model).
- **Symptom:** Every poll with the last response's cursors got `resnapshot`, or `not_found` after `consumer remove`.
- **Cause:** A poll confirms before it joins, and returned the refusal of that.
- **Fix:** Such cursors confirm nothing, so the poll ignores them and joins, as a stream does.
- **Test:** `TestMemberGetsSnapshotsAfterARestoreOrARemoval` in the simulation.
