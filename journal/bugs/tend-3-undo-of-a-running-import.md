# tend-3: an undo of a running import can be partial, and both exit with 0

- **Found by:** an independent tester of the fixes of handovers and undo (a model).
- **Symptom:** About 3,000 imported keys stayed, and the import did not report the reverted ones.
- **Cause:** `undo` reads the undo file once, and does not check that its command has ended.
- **Fix:** `import`, `del --prefix` and `undo` hold an exclusive lock on the undo file that they write. `undo` takes a shared lock on its input before reading it, or exits with 2. It keeps the lock, so no run can continue the file meanwhile. A copy of the file, and a command of an earlier release, have no lock.
- **Test:** `TestUndoRefusesTheFileOfARunningCommand`, `TestCommandDoesNotContinueItsFileDuringAnUndo`.
- **Cost:** A suspended command must be killed, and a killed one must have exited, before its undo.
