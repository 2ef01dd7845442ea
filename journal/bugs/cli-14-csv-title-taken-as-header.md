# cli-14: csv title taken as header

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** A title that named the key column became the header.
- **Cause:** The first line with the required names won.
- **Fix:** A second such line within 20 lines is refused as ambiguous, until `--header-line` chooses. A totals row remains a record, since nothing in CSV marks it.
- **Test:** `TestAmbiguousTablesAreRefused`, `TestHeaderLineResolvesAmbiguity`.
- **Cost:** A table with a cell equal to its key column's name in its first 20 lines needs `--header-line`.
