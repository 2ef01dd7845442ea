# dock-3: a scan was appended to the search

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** A scan after the default search, or after a scan that ended with Tab, matched nothing.
- **Cause:** Typing focused the field without selecting its text.
- **Fix:** Typing outside the field replaces its text, and the idle reset leaves the field.
- **Test:** "a scan replaces the default search and the previous scan", in `examples/test/dock-display.test.ts`.
