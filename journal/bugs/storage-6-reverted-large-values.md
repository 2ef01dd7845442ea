# storage-6: a diff across reverted large values never finished

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** With 16,000 reverted values of 1 MiB, each attempt at the first page timed out.
- **Cause:** A page bounded the number of reverted keys, but not the bytes that it read to compare them.
- **Fix:** A page, and the sample of a split, ends after 32 MiB of compared values.
- **Test:** `TestPageOfRevertedLargeValuesIsBounded`.
