# tlast-1: a repeated undo reverted a change that the first had kept

- **Found by:** an independent tester of the fixes of the client and the command line (a model). The fix of tcmd-5 caused it; no release has it.
- **Symptom:** Another writer stored and deleted a key during the prompt of an undo. That undo kept the deletion, and its repetition restored the key.
- **Cause:** After an interrupted command, the undo log got only the roots from after the fence, which follows the prompt.
- **Fix:** The log also gets the roots from before the prompt. The later ones stay, since they cover a late write.
- **Test:** `TestRepeatedUndoKeepsAKeyThatChangedBackDuringTheFirstPrompt`.
- **Cost:** A repetition of such an undo reads two sets of diffs instead of one.
