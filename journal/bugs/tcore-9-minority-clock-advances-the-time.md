# tcore-9: a minority's clock advanced a shard's time, and expiry deleted live records

- **Found by:** an independent tester of the core (a model).
- **Symptom:** Of five voters, two with right clocks were down, one was 60 s behind and one 50 minutes ahead. 16 of 40 records expired 40 minutes early, and the later set-back made the past unreadable.
- **Cause:** The leader knew only the lowest and the highest value of the median. If the lowest was over 5 s behind the shard's time, it took the highest. That holds only for two exact readings of three voters.
- **Fix:** The time advances only to a value that a right clock has reached. The leader lists each possible median with both bounds, and passes to the next only if the upper bound of one is behind the shard's time.
  Each median that it passes accounts for one more wrong clock, so the next has been reached by a right one.
- **Expiry** does not rely on that inference, which assumes that the shard's time was right: it deletes only up to the time that the clocks of a quorum have reached.
- **Rejected, not built:** The median of the known clocks misses [tcore-10](tcore-10-delayed-clock-reading.md). Always taking the lowest lets one clock that is behind misdate writes while a voter is down.
- **Cost:** While a voter is silent and another's clock is behind, expiry is late by that error. A leader computes four or more quorum values per heartbeat instead of two; not measured.
- **Tests:** `TestTwoWrongClocksOfFiveExpireNothingAndKeepThePast`, `TestTimeAdvancesOnlyToARightClock`, `TestExpiryTimeNeedsTheClocksOfAQuorum`, `TestMedianClocksCoverEveryPositionOfTheUnknownClocks`.
