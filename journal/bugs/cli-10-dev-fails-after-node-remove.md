# cli-10: dev fails after node remove

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** After `node remove`, `dev` never started again.
- **Cause:** Any node's exit aborted the start.
- **Fix:** A node that exits because it was removed is left out.
- **Test:** `TestStartWithoutRemovedNode`.
