# tend-3: an undo of a running import can be partial, and both exit with 0 (open)

- **Found by:** an independent tester of the fixes of handovers and undo (a model).
- **Symptom:** About 3,000 imported keys stayed, and the import did not report the reverted ones.
- **Cause:** `undo` reads the undo file once, and does not check that its command has ended.
- **Fix:** None tried. The command locks its undo file, which `undo` could test.
- **Test:** None.
- **Cost:** None.
