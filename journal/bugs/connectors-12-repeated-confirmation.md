# connectors-12: A repeated confirmation rewound the group

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** After 16 further leases, a former owner's repeated confirmation moved the stored cursor back to an expired root.
- **Cause:** A shard remembered only its last 16 leases, and took any other receipt for a late batch.
- **Fix:** Members report each lease's final batch count. A shard lists the unsettled leases only, so it recognizes any number of settled ones. A receipt that keeps being
  repeated is evicted last. A first repeat after more than 16 unsettled leases still rewinds, which is the safe direction.
- **Open:** A killed member's lease never settles, so telling its repeat from a late batch needs one batch count per crash, for ever, in replicated memory. Any bound evicts some. Ignoring
  an evicted lease's receipt would leave a late batch unrepaired, which is worse than a repeat.
- **Test:** `TestRepeatedConfirmationNeverRewinds`, `TestSettledLeaseIsRecognizedAfterAnyNumberOfHandovers`; expected failure: `TestFirstRepeatAfterManyCrashesDoesNotRewind`.
- **Resolution:** [Exclusive leases and fenced sinks](../stored-cursors.md) have no rewind, and a confirmation of a former lease is ignored. Test:
  `TestConfirmationOfAFormerLeaseNeverMovesTheCursor`.
