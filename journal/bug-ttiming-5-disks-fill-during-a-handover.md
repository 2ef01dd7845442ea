# ttiming-5 (open): reads stop if the other disks fill during a handover

- **Found by:** an independent tester of the liveness fixes (a model).
- **Symptom:** Three disks filled 0.15 s apart under load. In 2 runs of 6, one shard had no leader and refused reads until space was freed.
- **Cause:** The first full node starts a transfer while its peers can still append. The new term deposes it, and no replica can then store a vote. The simulator shows that; the real runs were not traced. In one further run a shard kept its leader and its reads timed out, for an unknown reason.
- **Fix:** None. A disk can fill between any reply and the vote. It would take log space that is reserved for votes, which was not tried.
- **Test:** `TestReadsContinueIfTheOtherDisksFillDuringAHandover`, an expected failure.
