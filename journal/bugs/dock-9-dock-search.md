# dock-9: a search for a dock surprised

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** `dock 3` found nothing, and `3` also found IDs.
- **Cause:** Each word is matched against the contents of all fields, as documented.
- **Fix:** The search is unchanged. The README now says that IDs match too, and that column names do not.
- **Test:** "a search matches every word in any field", in `examples/test/dock-display.test.ts`.
