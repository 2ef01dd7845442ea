# last2-1 (open): a caught-up member is refused after a recovery if its next diff has several pages

- **Found by** an independent model tester of the fix of vrecovery-3.
- **Symptom:** a member without `FencedSink` was paused during a recovery that lost nothing, and 10 MB were written. It printed one page, and exited with 6, in 3 of 3 runs. With five values it continued.
- **Cause (read):** the follower clears `isCopyAtCursor` after the first page, and then asks for reverted keys in the middle of the diff, which a recovered shard refuses.
- **Fix:** none was tried. The first page's value should hold for the whole diff.
- **Test:** none.
