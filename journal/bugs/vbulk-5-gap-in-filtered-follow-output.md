# vbulk-5: import accepted a gap in filtered output of follow

- **Found by:** an independent tester (a model).
- **Symptom:** `follow --prefix P >> FILE` was restarted with a later `--cursor`. The import exited with 0, and kept a deleted key. Older output of `follow` after a diff was accepted too.
- **Cause:** The check took any `previous_cursor` under a filter, on the wrong assumption that skipped roots break the chain. It is always the last printed cursor. It also allowed a repeated batch after a diff, whose lines have no version to compare.
- **Fix:** Both exceptions are removed.
- **Cost:** A gap is refused even if no key of the filter has changed in it, which the input cannot show.
- **Tests:** `TestImportRefusesAGapInFilteredFollowOutput`, `TestImportRefusesFollowOutputThatPrecedesADiff`.
