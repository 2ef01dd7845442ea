# dock-10: keys moved the focus to the search

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** Space on a button and Ctrl+C focused the search field.
- **Cause:** Every key with a one-character name did.
- **Fix:** Space and shortcuts leave the focus alone.
- **Test:** "Space presses a button, and a shortcut keeps the focus", in `examples/test/dock-display.test.ts`.
