# K29: A held consumer can still get `resnapshot` (open)

- **Found by:** A developer of the project (a model), from the design; an independent tester (a model) reproduced it.
- **Symptom:** The cursor of a page of a `Diff` from a held root was refused once the diff's target had expired.
- **Cause:** A hold follows reports, and a `Diff` names no consumer, so its target lies outside the held range. The same holds for a run none of whose reports arrives.
- **Fix:** None for these cases; failed reports are now repeated (restore-4). Keeping every possible target means keeping all history, and naming the consumer in a diff
  is a new interface. Resuming without the target is not exact: the keys already delivered have their values at that root, and only its history says which of them changed again.
- **Test:** `TestDiffFromHeldCursorResumesAfterItsTargetHasExpired`.
