# ops3-1: a token with prefixes could not continue an undo file

- **Found by:** an independent tester of the operator's tools (a model). The fix of tops-3 caused it.
- **Symptom:** A repeated `import` or `undo` with the same `--undo-file` exited with 8.
- **Cause:** The diff that tests whether the first roots are retained had no prefix.
- **Fix:** It uses the undo's prefixes, or the import's last key.
- **Test:** `TestTokenWithAPrefixContinuesItsUndoFiles`.
- **Cost:** None.
