# ops3-2: export resumed a CSV file of 0.1.0 in another layout

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The command exited with 0, and the file had rows of five fields below a header of four.
- **Cause:** The saved state does not name the layout.
- **Fix:** The partial file must start with the current header.
- **Test:** `TestExportDoesNotResumeAnotherCSVLayout`.
- **Cost:** Such an export must start over.
