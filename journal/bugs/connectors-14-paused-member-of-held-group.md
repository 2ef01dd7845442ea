# connectors-14: A paused member ended a held group

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** When the member continued, every member exited with `resnapshot`.
- **Cause:** The hold followed the successor's cursor, and the late receipt rewound to a root that had expired.
- **Fix:** An unsettled lease records the stored cursor at its end. The rewind goes there, and the hold keeps the roots from there to shortly after the takeover. Without
  a hold, a pause beyond the retention still gives `resnapshot`.
- **Open:** In that case the late batch may have overwritten keys that only the expired history names. Ignoring its receipt would leave the copy wrong silently, and keeping that history
  for every killed member would be a hold without a limit.
- **Test:** `TestHoldCoversTheRewindOfAPausedMember`; expected failure: `TestReportAfterTheRetentionKeepsTheStoredCursorDiffable`.
- **Cost:** A killed member of a held group costs as much as an absent consumer, up to the limit.
- **Resolution:** [Exclusive leases and fenced sinks](../stored-cursors.md) have no rewind, so a returning member cannot lead to an expired root. Test:
  `TestConfirmationOfAFormerLeaseNeverMovesTheCursor`.
