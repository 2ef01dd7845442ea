# tops-1: CSV row refused as a header

- **Found by:** an independent tester of the command line's fixes (a model). The fix of cli-12 caused it; no release has it.
- **Symptom:** A data row in which two cells equal column names was refused, and no flag accepted it.
- **Cause:** The check for a repeated header counted the matching cells and ignored the others.
- **Fix:** Only a row with all of the header's names and no other text is always refused. One with names in the key's columns or in most cells is refused until `--header-line` names the header, as is a possible header near the first line. Other rows are data.
- **Test:** `TestRowsWithColumnNames`.
