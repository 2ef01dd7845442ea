# rights-12: a denied `undo` ends another token's import (open)

- **Found by:** an independent tester of tokens (a model).
- **Symptom:** A token of another prefix used a copy of the undo file. It was denied, yet the import exited with 4.
- **Cause:** `BeginOperation` checks no prefix, and the applied Begin ends the run of its target.
- **Fix:** Not attempted yet.
- **Test:** `TestUndoOfAnotherPrefixDoesNotEndAnImport` in `internal/simulation` expects the failure.
