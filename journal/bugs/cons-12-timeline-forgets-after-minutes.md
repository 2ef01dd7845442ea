# cons-12: A cursor that was 25 minutes old looked as old as its coordinator

- **Found by:** A developer of the project (a model), while fixing [tgroups2-3](tgroups2-3-offline-cursor-looks-expired.md).
- **Symptom:** In a package test, a root that had been superseded for 1,500 s was dated two days back, at the start of the coordinator. That age decides a group's lag, and whether the
  repair of [K1](K1-late-batch-of-dead-member.md) is skipped.
- **Cause:** A full timeline dropped every second sample of its older half. Each sample but the first was thus gone after about ten such steps of 128 s.
- **Fix:** It drops the one sample that leaves the shortest gap relative to its age.
- **Test:** `TestErrorOfACursorAgeIsProportionalToIt`: over two days, no age is understated, or overstated by more than 5%. Not run on real processes.
- **Cost:** One pass over 512 samples per round of the metadata leader.
