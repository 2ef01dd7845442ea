# tnode-6: tgrp-1 remained when a replay merged old segments

- **Found by:** an independent tester of the fixes of storage and liveness (a model).
- **Symptom:** A replay of 248 MiB with 265 to 305 MiB free was abandoned, and the replica stayed in `receiving a snapshot`.
- **Cause:** The replay merges old segments that the replica's directory still links, which took 34 to 43 MiB. The test of tgrp-1 waited for those merges, and so excluded this case.
- **Fix:** A returning replica's builder merges no runs, and merges segments only once the overhead of its own exceeds the bytes that it would copy. That ends when it has added more than the size of the state: fetching the state is then the smaller transfer, and the backlog stays bounded.
- **Rejected:** No merges at all until the end. Segments of small records take about three times the space of their runs.
- **Test:** `TestReplayStoresNoSecondCopyOfTheReplicasFiles` shows the bug in every run, in virtual time: merges start once a second, so a fast replay can end before the first. `TestStoreWithLinkedFilesMergesOnlyToSaveSpace` covers small records. The test of tgrp-1 no longer waits for merges. With the finder's sizes and 275 MiB free, one run each, the replica stayed behind before the fix, and caught up with 25 MiB free after it.
- **Cost:** The deferred merges run after the replica serves again, and its diffs read more files until then. That was not measured.
