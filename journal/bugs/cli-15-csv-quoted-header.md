# cli-15: csv quoted header

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Quoted header cells were renamed or refused, and a blank one caused a panic.
- **Cause:** The header had its own parser, which split lines first and trimmed quotes.
- **Fix:** It is read like any row.
- **Test:** `TestNamesAreStoredAsWritten`, `TestArbitraryTablesAreReadOrRefused`.
