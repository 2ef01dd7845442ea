# leads-3: undo accepts empty prefix

- **Found by:** an independent tester of the open leads (a model).
- **Symptom:** An empty prefix made `undo --until` revert every key.
- **Cause:** The prefixes were only counted.
- **Fix:** An empty `--prefix` or `--until` is refused.
- **Test:** `TestUndoFlagsThatWouldBeIgnoredAreRefused`.
