# elect-1: a shard had no leader for over 2 s if a damaged replica had the longest log

- **Found by:** the project's CI, in `TestPromisesHold`.
- **Symptom:** After a power loss during a repair, one shard's latest root reached every subscriber after 2.22 s. The run's logs were not kept, and
  repeats of that fault on real processes stayed below 1.1 s, so the cause is inferred from the code. The simulation
  reproduces a gap of 2.3-2.7 s with it, and an independent tester (a model) 2.3-2.5 s on real processes, against 0.6-0.8 s with the fix.
- **Cause:** A rebooted replica may not campaign until it has the last entry that its peers report. If only a damaged or withdrawing replica
  had that entry, nobody else could win, but it still waited an extra second before each pre-vote. The first pre-vote is rejected, because the
  rebooted replicas have taken a higher term, so it waited twice.
- **Fix:** Adopting the term of a rejection repeats no delay. A replica that a recovering peer has polled, or that has no leader and sees a
  pre-vote with a shorter log, waits only as long as the last rank (300 ms with three voters). The longest simulated gap of those cases is 1.03 s.
  Dropping the extra delay altogether was rejected: it keeps a faulty node out of ordinary elections.
- **Test:** `TestDelayedCandidateWithTheLongestLogIsElectedSoonAfterAPowerLoss`, `TestDelayedCandidateIsNotDelayedAgainByATermThatItAdopts`.
  The simulation had checked only that groups converge, not when. `TestGroupCommitsSoonAfterOverlappingFaultsHeal` now bounds the first commit
  after random overlapping faults; the longest of 10,000 schedules took 1.5 s.
- **Cost:** Such a replica wins more elections, and then hands over, which takes about 200 ms.
