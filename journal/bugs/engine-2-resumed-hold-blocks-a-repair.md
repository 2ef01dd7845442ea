# engine-2: a resumed hold makes a repair fail repeatedly (open)

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** Every repair of one damaged replica ended with "the replayed contents have another root", although both peers were intact.
- **Cause:** The hold makes peers list roots that the local store has dropped. That store checks only the ends of a span, and serves it without the dropped versions.
- **Fix:** Not attempted yet.
- **Test:** `TestRepairFetchesVersionsThatTheLocalStoreHasDropped` in `internal/replication/historysync` expects the failure.
