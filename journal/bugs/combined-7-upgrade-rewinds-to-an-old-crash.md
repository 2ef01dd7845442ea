# combined-7: the upgrade from format 3 rewinds a group to an old crash (open)

- **Found by:** an independent tester of upgrades (a model).
- **Symptom:** A group that had stopped cleanly received 51 confirmed records again, or exited with 6 if that history had expired.
- **Cause:** The lease of a member that was killed earlier is never settled, and `group/migration.go` rewinds the cursors to the start of such a lease.
- **Fix:** Not attempted yet.
- **Test:** `TestMigrationKeepsTheCursorThatWasConfirmedLongAfterACrash` in `internal/consumer/group` expects the failure.
