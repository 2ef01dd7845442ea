# guards-18: The filter of a `to` cursor was not checked

- **Found by:** an independent tester of access control (a model).
- **Symptom:** A cursor with prefixes outside the token's was accepted as a target. No key was revealed.
- **Cause:** Only `from` was checked.
- **Fix:** Diffs and range reads check `to` as well.
- **Test:** `TestTargetCursorWithWiderFilterIsDenied`.
- **Cost and limits:** Such a request now fails, as the manual says.
