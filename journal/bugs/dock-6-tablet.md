# dock-6: text was small on an upright tablet

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** At 768 x 1024 rows had 14 px, and buttons 19 x 22 px.
- **Cause:** The sizes assumed a wide screen.
- **Fix:** Upright screens have their own sizes, with rows of 20 px there. Buttons have at least 44 px.
- **Test:** "an upright tablet has large text and buttons", in `examples/test/dock-display.test.ts`.
