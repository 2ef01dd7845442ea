# cli-2: resume skips lines

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `import --resume` with other options, or after `undo`, skipped the first rows and exited with 0.
- **Cause:** The saved job named only the cluster and the file's size and time.
- **Fix:** It holds the content's checksum and every input option. `undo` and a complete import remove it, and a resumed run says where it continues.
- **Test:** `TestImportResumesOnlyTheSameJob`.
- **Cost:** A state file of an earlier release is refused.
