# leads-6: del key ignores undo file

- **Found by:** an independent tester of the open leads (a model).
- **Symptom:** `del KEY --undo-file FILE` deleted the key and wrote no file.
- **Cause:** Only `del --prefix` read the flag.
- **Fix:** It is refused before the deletion.
- **Test:** `TestUndoFlagsThatWouldBeIgnoredAreRefused`.
