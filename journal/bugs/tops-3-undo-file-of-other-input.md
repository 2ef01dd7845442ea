# tops-3: undo file of other input continued

- **Found by:** an independent tester of the command line's fixes (a model). The fix of cli-6 caused it; no release has it.
- **Symptom:** An import of new content continued the undo file of an older, interrupted import. `undo` then deleted that import's keys too, or failed because the first roots had expired.
- **Cause:** A run was identified by its path or prefix only. Piped imports, `del --prefix` and `undo` had the same mistake.
- **Fix:** A file is continued only if its first roots are retained and the input is the same: an import's checksum and options, an undo's roots and prefixes, and for `del --prefix` no new value under the prefix. A pipe never continues a file. A continuation prints a notice.
- **Test:** `TestImportOfOtherInputRefusesUndoFile`, `TestPipedImportRefusesUndoFile`, `TestDeletionOfOtherKeysRefusesUndoFile`, `TestUndoOfOtherWriteRefusesUndoFile`, `TestImportRefusesUndoFileWithUnretainedRoots`.
- **Cost:** A continuation reads one diff per shard (not measured). A pipe, or a deletion of a prefix that others write to, needs another `--undo-file` for its second run.
