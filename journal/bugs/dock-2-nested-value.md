# dock-2: one value stopped every display

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** A status nested 10,000 deep stopped the page until a reload.
- **Cause:** `JSON.stringify` overflowed the stack, and the pending changes were then replayed forever.
- **Fix:** Such a field shows a placeholder. After any exception in a diff the page says so and takes a snapshot.
- **Test:** "a deeply nested value is one odd row", in `examples/test/dock-display.test.ts`.
