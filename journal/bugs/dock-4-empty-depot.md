# dock-4: a misspelt depot looked right

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** `depot=Oslo` showed no parcel under the heading of `oslo`.
- **Cause:** The heading was capitalized, and an empty list had no message.
- **Fix:** The heading keeps its case, and an empty list names its prefix.
- **Test:** "a depot without parcels names its prefix", in `examples/test/dock-display.test.ts`.
