# cli-13: csv line ends stored

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** CR CR LF and mixed line ends became parts of names, values and keys.
- **Cause:** Only the first line's ending was removed.
- **Fix:** Carriage returns around a line break outside quotes belong to it. Any other line break in an unquoted field is refused.
- **Test:** `TestLineEndingsAndMarksAreNotStored`.
