# tredo-1: overlapping undos restored a stale `FILE.resume`

- **Found by:** an independent tester of the fixes of the undo log (a model). The fix of [tundo-2](tundo-2-undo-of-an-undo-removes-the-log.md) caused it; no release has it.
- **Symptom:** After two concurrent undos of an interrupted `import --resume`, the repeated import exited with 0 and omitted the reverted records.
- **Cause:** One undo removed `FILE.resume` and the other reverted the keys. The first had changed no key, so it restored the file.
- **Fix:** No undo restores the file. An undo that loses the race to remove it continues, instead of exiting with 1.
- **Test:** `TestOverlappingUndosRemoveTheImportProgress`.
- **Cost:** After an undo whose writes are all refused or cancelled, the import starts over, so that part of tundo-2 is open again.
- **Resolution:** The test was deleted in the change to [operations](../bulk-commands.md).
