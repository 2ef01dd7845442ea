# ops5-2: import skipped a CSV row whose quoted key was only whitespace

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `import` exited with 0 and did not store the row `" ",""`, although it stored `" ","x"`.
- **Cause:** The test for an empty row trimmed every field, quoted or not.
- **Fix:** Whitespace between quotes in a column of the key is data, also with `--key-template`. Rows with only unquoted padding, or with an empty key and only whitespace, are still skipped, also with `--spaces keep`.
- **Test:** `TestQuotedWhitespaceKeyIsNotAnEmptyRow`.
- **Cost:** A file that quotes every cell and has a stray space in the key column of an otherwise empty row now stores that key, or is refused if the row lacks a field.
