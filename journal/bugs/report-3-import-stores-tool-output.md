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
- **Tests:** `TestTextThatToolsAddIsRefused`, `TestDataThatResemblesAddedTextIsStored`, `TestQuotesOptionSelectsTheRows`.

## The two remaining results

A second tester (a model) produced each ambiguous file twice with the real tools, and compared the bytes with `cmp`.

| File | One source | An identical file from | Decision |
|---|---|---|---|
| `FW1<TAB>"y"` | `sqlite3 -tabs` of the value `"y"` | `COPY ... (FORMAT csv, FORCE_QUOTE (note))` of the value `y` | Read as CSV, as documented. A notice names the first such line and both values of `--quotes` |
| `id`, `FW1`, `COMMIT` | `psql --csv` of one row in a transaction | `psql --csv` of two rows | A limit |
| `id`, `FW1`, `Time: ... ms` | The same with `\timing` | `psql --csv` of two rows | A limit |

No reader can give the right rows for both sources, and refusing the file would break the second, which the manual accepts. The notice needs no guess: the parser knows when it
removes quotes from a layout that tools also write unquoted. A trailing line has no such syntax. Recognizing it would take a list of command tags and translated messages, which is
one more guess per tool. `psql -q` omits the tags, and `-o FILE` the timing. With two or more columns, both lines are refused for their field count.

One merge of rows was still silent: a quote that opens in the last column and ends in the first column of the next row, whose other cells are empty. It is refused now.

- **Tests:** `TestFirstRemovedQuotesOfAnUnquotedLayoutAreReported`, and the property test `TestUnquotedTableIsReadExactlyOrReported`.
