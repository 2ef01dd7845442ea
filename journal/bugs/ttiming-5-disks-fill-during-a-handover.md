# ttiming-5: reads stop if the other disks fill during a handover (limit of the failure model)

- **Found by:** an independent tester of the liveness fixes (a model).
- **Symptom:** Three disks filled 0.15 s apart under load. In 2 runs of 6, one shard had no leader and refused reads until space was freed.
- **Cause:** The first full node starts a transfer while its peers can still append. The new term deposes it, and no replica can then store a vote. The simulator shows that; the real runs were not traced. In one further run a shard kept its leader and its reads timed out, for an unknown reason.
- **Attempt:** A candidate sent its vote requests only once its own vote was durable, so a full successor deposed nobody. That passes the test, but reads still stop if only the third disk fills, and every election takes one more sync. It was not kept.
- **Why it stays open:** A disk can fill between any reply and the next write. Space reserved for votes is not enough: a new leader serves reads only after a quorum has stored an entry of its term, and so every entry before it. Never handing over would stop the writes beside one full disk.
- **Test:** `TestReadsContinueIfTheOtherDisksFillDuringAHandover`, an expected failure.
