# leads-4: export replaces file

- **Found by:** an independent tester of the open leads (a model).
- **Symptom:** `export` without `--force` replaced a file that appeared meanwhile.
- **Cause:** It checked at the start and renamed at the end.
- **Fix:** It publishes the file with `link`, which fails if the name exists, and keeps the partial file for `--resume`. Without hard links, it checks just before the rename.
- **Test:** `TestExportKeepsFileThatAppearsMeanwhile`.
