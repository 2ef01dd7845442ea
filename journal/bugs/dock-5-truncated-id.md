# dock-5: long IDs looked equal

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** Two IDs of 20 digits were cut to the same 12.
- **Cause:** The column was narrow and ended in an ellipsis.
- **Fix:** The column is wider, and an ID shrinks until it fits.
- **Test:** "a long ID shows in full", in `examples/test/dock-display.test.ts`.
