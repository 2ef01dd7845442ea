# storage-7, replication-8: a rebuild deleted the only readable copy of a value

- **Found by:** independent testers of the storage engine and of the replicated core (models).
- **Symptom:** a value had unread damage on two replicas. The third needed a rebuild for another reason, and the value was lost.
- **Cause:** the old files were deleted before anything had read the replacement's source.
- **Fix:** a rebuild fetches beside the old files, which stay a source throughout. See [storage-1](storage-1-rebuild-discards-history.md).
- **Test:** `TestRebuildKeepsTheLastReadableCopyOfAValue`, `TestRebuildInFormatVersion2KeepsTheLastReadableCopy`.
