# tlead-3: `undo` deleted a key that was updated, imported, deleted and imported again

- **Found by:** an independent tester of the fixes of `undo` (a model). No release has it.
- **Symptom:** After the sequence of [apps-6](apps-6-undo-restores-a-later-change.md), `undo` exited with 0 and deleted all 100 keys that a service had updated before the import reached them.
- **Cause:** The last step between saved roots showed the key as added, which `undo` took for a creation by the import.
- **Fix:** Only the import's recorded outcome, or the change that it overwrote, decides that.
- **Test:** `TestUndoRestoresOverwrittenUpdateOfAKeyThatWasDeletedAndRecreated`.
- **Cost:** None.
