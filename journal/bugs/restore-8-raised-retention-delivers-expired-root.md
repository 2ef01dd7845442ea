# restore-8: a raised retention let a relay deliver an expired root

- **Found by:** an independent tester of restores and retention (a model), from the code.
- **Symptom:** A relay that had withheld an old root delivered it once the retention was raised, although the shorter retention had expired it. On seven real nodes, with one
  replica cut off from the other two but not from the metadata group, its doorbell's cursor got `resnapshot` at once.
- **Cause:** The margin of the present retention was applied to confirmations from before it. The shared targets of catch-ups had the same mistake.
- **Fix:** A node records when it learned of a raise, also of one that followed a shortening which it missed. Earlier confirmations get the minimum margin of 2 s.
- **Tests:** `TestRaisedRetentionDoesNotReleaseAnOldRoot`, `TestRaisedRetentionDoesNotExtendASharedTarget`, `TestNodeThatMissedAShortRetentionNarrowsTheMargin`.
- **Cost and limits:** A shard without a quorum since before a raise, or before the relay's start, is listed as stale without a doorbell. A relay that has not learned of a
  shortening keeps the old margin.
