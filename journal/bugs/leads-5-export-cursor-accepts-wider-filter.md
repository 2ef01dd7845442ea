# leads-5: export cursor accepts wider filter

- **Found by:** an independent tester of the open leads (a model).
- **Symptom:** The cursors of `export --prefix` accepted a wider filter.
- **Cause:** They were the unfiltered ones of `ListShards`.
- **Fix:** The summary has the cursor of each snapshot's last page.
- **Test:** `TestFilteredExportCursorRefusesWiderFilter`.
