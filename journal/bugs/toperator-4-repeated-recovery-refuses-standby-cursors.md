# toperator-4: a repeated site recovery refused the cursors of standby-only groups

- **Found by:** an independent tester of this round (a model).
- **Symptom:** A standby node was killed during the force. After the repetition, billing got `resnapshot`.
- **Cause:** The repetition recognized its earlier gap by the commit index, which a restart changes.
- **Fix:** It recognizes a gap of the same replica that lies beyond that replica's log.
- **Tests:** `TestRepeatedRecoveryKeepsTheStandbyRoots`.
