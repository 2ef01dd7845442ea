# vbulk-1: a resumed import overwrote later values

- **Found by:** an independent tester (a model).
- **Symptom:** An application updated 200 imported records and deleted one other. `import --resume` exited with 0, and all 200 had the file's value again. The fix of tools-1 caused it.
- **Cause:** The import wrote every line from the first one whose effect was missing.
- **Fix:** It collects the missing lines by key hash, and writes only those. Its saved line does not fall, so a second interruption repeats the check. Rejected: a refusal, since after an undo of a period the only way on would be to write everything.
- **Cost:** One history request per differing key, where the check ended at the first missing one, and one map entry per missing key. The message no longer names the key.
- **Limits:** Without the read right the import starts over.
- **Test:** `TestResumedImportWritesOnlyTheMissingLinesAgain`.
- **Second symptom:** An application's own delete, or its return to a value from before the import, looked like an undo, so that key was written again.
- **Second fix:** A key's history says whether a step of an operation wrote each version (`KeyVersion.IsBulk`), from the spans that the shard keeps for undos. Only such a version removes the effect of a line; any other is a later write, as it would be beside an uninterrupted import.
  Rejected: counting only undos, since `del --prefix` is the other usual way to clear a failed import, and tools-1 would return.
- **Second cost:** A page of a key's history reads the shard's table of operations. No stored data changes. A key that a prefix deletion or another import has deleted or set back is still written again, with a notice.
- **Second test:** `TestContinuedImportKeepsOrdinaryDeletesAndRestoredValues`. It replaces the case of `TestImportSkipsNoLineWhoseEffectIsGone` that required the opposite.
