# rights-3: small prefix deletions starve an unrelated import (open)

- **Found by:** an independent tester of tokens (a model).
- **Symptom:** Beside one `del --prefix` per second, an import over 50 Mbit/s exited with 7 after a minute.
- **Cause:** A shard has one fence index. Every Begin advances it, so each step in transit is refused and uploaded again.
- **Fix:** Not attempted yet.
- **Test:** `TestBeginDoesNotFenceTheStepOfAnUnrelatedOperation` in `internal/replication/operation` expects the failure.
