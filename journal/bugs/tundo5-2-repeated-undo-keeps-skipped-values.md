# tundo5-2: a repeated undo kept the values that it skipped in memory

- **Found by:** an independent tester of the fix of [tcont-3](tcont-3-undo-drops-a-value-that-equals-a-reverted-write.md) (a model).
- **Symptom:** With 400 MB of values that a second import had stored again, the undo of the first took 880 to 1,005 MB instead of under 200. No release has this bug.
- **Cause:** Each value of another writer was copied, in case a later write of the command had replaced it, even in the last step, which no write follows.
- **Fix:** The last step copies no value. The tester's script then measured 322 to 335 MB, against 296 before tcont-3's fix.
- **Test:** `TestRepeatedUndoKeepsNoSkippedValueInMemory`: 18 to 21 MiB of live heap for 64 MiB of values, instead of 141 to 146.
- **Cost:** None.
