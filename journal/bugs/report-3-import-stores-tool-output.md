# report-3: import stores text that tools add around a table

- **Found by:** an independent tester who adapted public fault reports (a model).
- **Symptom:** A rule below the header, the footer `(2 rows)` of a single column, byte 0x1A and NUL padding became data, with exit code 0. In a TSV file,
  a cell that starts with `"` enclosed the rows up to one that ends with `"`. An unnamed index column got the advice to add quotes.
- **Measured:** Three tables were written in 13 output forms of `psql` and 11 of `sqlite3`. `8e7ec58` accepted 14 of the 72 files with a wrong number of rows.
  Two remain: a single column followed by `COMMIT` or by the line of `\timing`, which nothing distinguishes from a row.
- **Fix:** Each is refused with its cause (`recordfile/csv_validation.go`). Quotes make such text data. `--quotes none` reads a file whose writer does not quote,
  and `--quotes csv` confirms a field that spans lines.
- **Rejected:** Skipping rules and footers: a wrong guess would drop a row silently, whereas a wrong refusal costs a pair of quotes. Refusing every control character:
  GS1 barcodes contain 0x1D. Refusing every quoted field of a TSV file: Excel and `COPY ... CSV` write those, and they were documented to work.
  So `"y"` on one line of an unquoted TSV file still loses its quotes without `--quotes none`.
- **Tests:** `TestTextThatToolsAddIsRefused`, `TestDataThatResemblesAddedTextIsStored`, `TestQuotesOptionSelectsTheRows`.
