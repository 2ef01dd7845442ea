# connectors-6: A restart lost acknowledged confirmations

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** A current HTTP member got `resnapshot` after a restart of the metadata leader and then of itself.
- **Cause:** A confirmation was answered before it was replicated, and nothing repeats one.
- **Fix:** A confirmation that changes a cursor is committed before its answer.
- **Test:** `TestAcknowledgedConfirmationSurvivesTheCoordinator`.
- **Cost:** One metadata commit per batch of confirmations, which concurrent callers share. Not measured.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
