# audit-6: A failed write-back of a merge was only logged

- **Found by:** an independent model tester.
- **Symptom:** After `EIO` in a merged file, the node warned every 5 s, never finished the merge, and was shown as healthy.
- **Cause:** `monitoredFile` wrapped `Sync` and `SyncData`, but not `SyncTo`.
- **Fix:** `SyncTo` is measured as a write, and its failure stops the node.
- **Test:** `TestFailedWritebackStopsTheNode`.
- **Cost and limits:** Slow write-back now counts in the node's health.
