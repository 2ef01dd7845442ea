# tcore-3: after a metadata leader whose clock was ahead, the lag omitted the time since the newest record

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After a failover from a leader that was an hour ahead, a group's lag was 24 s instead of 32 s.
- **Cause:** A term whose wall clock was behind the records started at the newest record's time, however old that record was.
- **Fix:** Each replica keeps a lower bound of the earlier terms' clocks: a record's time plus the monotonic time since the replica applied or loaded it. A term starts no earlier.
- **Rejected, not built:** Starting at the voters' median clock. It is unknown when a term starts, and the founder is the only voter of the first term.
- **Cost:** The records stay ahead after the wrong clock is repaired.
- **Remains:** While they are ahead, a new leader that was itself down since the newest record still omits the time before its start. That needs each term's offset from the wall clock in the stored state.
- **Test:** `TestLagCountsTheFailoverFromALeaderWhoseClockIsAhead`.
