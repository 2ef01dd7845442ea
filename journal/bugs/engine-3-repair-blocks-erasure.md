# engine-3: a repair stops erasure on the intact replicas (open)

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** Both peers kept a deleted value until the repair ended, and the overdue metric was 0.
- **Cause:** The repair's stream freezes each peer's store. A frozen store deletes no file, but the eraser counts it as erased.
- **Fix:** Not attempted yet.
- **Test:** `TestFrozenStoreErasesAValueOrReportsTheDelay` in `internal/storage/history` expects the failure.
