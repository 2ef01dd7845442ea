# trange-2: range reads waited for each other beside idle streams

- **Found by:** an independent tester of the limit on range requests (a model). The fix of [tmem-1](tmem-1-range-reads-refuse-streams.md) caused it; no release has it.
- **Symptom:** Beside 800 idle watches, 50 callers with requests of 1 MB completed 20 to 32 reads in 10 s, against over 1,000 before.
- **Cause:** Streams and waiting requests each had half of the budget, and together left no room for a read.
- **Fix:** Together they get 5/8 of it. A sole request is always admitted.
- **Test:** `TestRangeRequestsLeaveRoomForAReadBesideIdleStreams`.
- **Cost:** Fewer range requests can wait beside many streams.
