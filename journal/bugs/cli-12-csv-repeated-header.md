# cli-12: csv repeated header

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** The header of a concatenated CSV file became a record.
- **Cause:** It was recognized only with the same length, order and quoting.
- **Fix:** A row with the required names and at least two of the header's is refused in any order. A byte-order mark at the start of a row is dropped.
- **Test:** `TestAmbiguousTablesAreRefused`, `TestLineEndingsAndMarksAreNotStored`.
