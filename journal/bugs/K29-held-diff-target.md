# K29: A held consumer can still get `resnapshot`

- **Found by:** A developer of the project (a model), from the design; an independent tester (a model) reproduced it.
- **Symptom:** The cursor of a page of a `Diff` from a held root was refused once the diff's target had expired.
- **Cause:** A hold follows reports, and a `Diff` names no consumer, so its target lies outside the held range. The same holds for a run none of whose reports arrives.
- **Fix:** None for these cases; failed reports are now repeated (restore-4). Keeping every possible target means keeping all history, and naming the consumer in a diff
  is a new interface. Resuming without the target is not exact: the keys already delivered have their values at that root, and only its history says which of them changed again.
- **Tried:** A `Diff` whose target had expired started again from its held source, with reverted keys. On real nodes it no longer got `resnapshot`, and it delivered the delete of a key
  that an earlier page had added. But it also delivered that page's unchanged key as an add again. That breaks the promise of each key once however often a diff is resumed, and would make a
  consumer of events act twice, so it was not kept. Holding a diff's target was not built: without a consumer's name, any reader's diff would enlarge the hold.
- **Test:** `TestDiffFromHeldCursorResumesAfterItsTargetHasExpired`.
- **Resolution:** Closed by [slots](../slots.md). A `Diff` reopens the slot of its cursor, and a run without reports gets no root. `TestDiffFromHeldCursorResumesAfterItsTargetHasExpired`, `TestOnlyAHeldConsumerWaitsForItsReport`.
