# bulk-2: undo reverts only the first of several concatenated files

- **Found by:** an independent tester of operations (a model).
- **Symptom:** `cat b.undo a.undo | rootdiff undo - --force` reverted one command, and exited with 0.
- **Cause:** Any text after the first line counted as the mark of a finished command.
- **Fix:** A second list of roots is refused with exit code 2. A truncated last line is still accepted, since it is not synced.
- **Test:** `TestUndoRefusesConcatenatedFiles`.
