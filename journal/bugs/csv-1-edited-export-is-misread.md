# csv-1: import misread an edited CSV export

- **Found by:** a developer (a model), with generated variants of the documented examples.
- **Symptom:** With `VALUE` or `value.` in the column `escaped`, `'12.5` was stored with its `'`. A column `Value Base64` was ignored with a notice, and its values were stored as empty. Both exited with 0.
- **Cause:** Unknown words in `escaped` and unknown columns had no effect.
- **Fix:** `escaped` ignores case, and another word is refused beside a cell that starts with `'`. A base64 column with another separator in its name is refused.
- **Test:** `TestEditedExportIsNotMisread`.
- **Cost:** Such files need an edit.
