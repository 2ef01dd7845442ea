# K21: a store with an unreadable file was no repair source

- **Found by:** a review of the repair, and an independent tester of the storage engine (a model).
- **Symptom:** A closed store whose only run was missing could not be opened for reading. Damaged trailers and other missing files already got placeholders.
- **Cause:** Placeholders for runs were added only if another run existed.
- **Fix:** They are also added if a compacted segment file depends on runs.
- **Test:** `TestStoreWithoutItsOnlyRunOffersItsSegments`. `TestStoreWithUnreadableFilesOffersItsOtherFiles` covers trailers.
