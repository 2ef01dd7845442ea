# tcore-10: a pause of a new leader made its shard take the leader's wrong clock

- **Found by:** an independent tester of the core (a model).
- **Symptom:** Of three voters, one was down, and the leader's clock was 50 minutes ahead. It paused for 8 s before its first heartbeat reply, and 23 of 100 records expired early.
- **Cause:** That reply gave the right clock a lower bound 8 s behind, which the leader took for proof of a wrong clock.
- **Fix:** That of [tcore-9](tcore-9-minority-clock-advances-the-time.md): only an upper bound disproves a clock.
- **The same mistake elsewhere,** found by reading: a reply that waited out a *peer's* pause has a high upper bound, so it confirmed a leader's clock that was ahead by less than the pause.
  A reading wider than 500 ms now leaves the clock unknown until a narrower one, or a round trip that began after it. A fixed limit alone would stop the writes on a slow link.
- **Cost:** If the first heartbeat replies of a term take over 500 ms, its first write waits for one more heartbeat.
- **Remains:** A leader with a wrong clock dates by its peers' lower bounds, which are up to a round trip late. The tester saw 25 to 37 ms at a round trip of 100 ms.
- **Tests:** `TestTimeAdvancesOnlyToARightClock`, `TestReadingsAcrossAPauseLeaveAClockUnknown`.
