# guards-8: shard lists outside budget

- **Found by:** an independent tester of limits (a model).
- **Symptom:** Shard lists exceeded the memory limit.
- **Cause:** They reserved nothing.
- **Fix:** They reserve 4 KiB per shard.
- **Test:** None yet, so this bug is not finished.
- **Cost:** Not measured.
