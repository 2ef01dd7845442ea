# oper-2: the checks passed while two of three idle disks hung

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `status --check` and `safe-to-stop` exited with 0, and every write failed.
- **Cause:** A health verdict is relative to the peers, and each hung node compared itself with the other.
- **Fix:** A node also reports a problem to the metadata leader while one file operation has lasted 10 s.
- **Test:** `TestHungDiskBlocksTransfersUntilItAnswers`.
- **Cost:** None measured.
