# tmem-2: idle streams exclude a sole range read

- **Found by:** an independent tester of the fixes of memory accounting (a model).
- **Symptom:** With `--memory-limit 256MiB` and 520 idle watches, a read of 65,536 ranges always got `overloaded`.
- **Cause:** As in tmem-1: the request needed a quarter of the budget within the streams' half.
- **Fix:** That of tmem-1.
- **Test:** `TestRangeBodiesAndStreamsHaveSeparateLimits`.
- **Cost:** That of tmem-1.
