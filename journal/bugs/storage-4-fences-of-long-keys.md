# storage-4: gets of long keys exceeded the memory limit

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** With 450,000 keys of 1 KiB, 64 concurrent gets took a node beyond 2.5 times `--memory-limit`.
- **Cause:** Each key was a group of its own, so a run's fences were as large as its keys. They exceeded the cache, and each get loaded its own copy.
- **Fix:** A group holds 32 times the length of its last key, up to 56 KiB, which earlier releases can read. Concurrent readers share one load of the fences. Existing runs keep their fences until they are merged.
- **Test:** `TestFencesOfLongKeysAreAFractionOfTheKeys`.
- **Cost:** A lookup of a key above 32 bytes decodes a larger block. That was not measured separately.
