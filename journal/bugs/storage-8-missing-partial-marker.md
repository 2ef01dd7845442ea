# storage-8: a partial replica passed as complete without its marker

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** After the loss of the file `partial-since-N`, a replica that was still fetching history reported no problem and refused a recent cursor with `resnapshot`.
- **Cause:** Omitted undo runs were stored exactly like expired ones, so that empty file was the only evidence.
- **Fix:** The empty undo run has level 255 in its checksummed metadata, for copied files and for seeds, and merges keep that level. Earlier releases ignore the level of that run. A seed without its own marker already fails to open, since its runs have no segment. A partial store that an earlier release wrote still has only the marker.
- **Test:** `TestReplicaStaysPartialWithoutItsMarker`, `TestCopiedStateFilesRecordThatHistoryIsOmitted`.
