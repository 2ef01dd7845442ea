# Nothing verified the files in `placement/`

- **Found by:** a review of the scrub (a model).
- **Symptom:** Damage in the identity or the metadata replica of an idle cluster showed only at a restart, by when it could have hit every copy.
- **Cause:** The scrub covered the shards and the log only.
- **Fix:** After each pass over the log, the node reads these files past the page cache, and writes a damaged or deleted one again from memory.
- **Test:** `TestScrubWritesDamagedAndDeletedFilesAgain`.
