# guards-1: A reader stopped the metadata group

- **Found by:** An independent tester of the guards and limits (a model).
- **Symptom:** After a few receipts with very wide cursors, no metadata change committed, not even the token's revocation.
- **Cause:** A rewind stored its cursor without the size check, and the record became an entry that the transport drops.
- **Fix:** Cursors are stored without prefixes, every change of a shard's progress is accounted for in one place, and an entry above 14 MiB is refused before it is
  proposed.
  The request ID of `Init`, which every entry repeats, is limited to 4 KiB.
- **Test:** `TestRecordSizeDoesNotDependOnPrefixes`, `TestOversizedMetadataChangeIsRefused`.
