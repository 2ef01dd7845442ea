# vbulk-6: a second snapshot with other prefixes was accepted

- **Found by:** an independent tester (a model).
- **Symptom:** `follow --prefix A >> FILE` was restarted with one more prefix. The import of the file exited with 0, and kept 20 deleted keys. The fix of tools-4 caused it.
- **Cause:** Only an equal filter made two snapshots of a shard conflict.
- **Fix:** Any overlap of the filters does. A filter that cursors hold as a digest overlaps every other.
- **Cost:** One pass over the streams per snapshot.
- **Test:** `TestImportRefusesASecondSnapshotWithAnOverlappingFilter`.
