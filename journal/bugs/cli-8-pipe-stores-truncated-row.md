# cli-8: pipe stores truncated row

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Ctrl-C on a pipeline stored half of a CSV row, and `--start-line` skipped it.
- **Cause:** The unterminated rest of a pipe counted as a row.
- **Fix:** It is refused with its line: nothing tells a dead producer from a missing final line break.
- **Test:** `TestImportFromPipeRefusesUnterminatedRow`.
- **Cost:** Piped CSV must end with a line break.
