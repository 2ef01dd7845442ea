# plane-6: a program that keeps growing takes `RESERVE` (open)

- **Found by** an independent tester of the data plane (a model).
- **Reproduction:** Three nodes on ext4 of 900 MB, 6 MB/s of writes, a retention of 15 s and a stopped, held consumer. On one disk after another, 2 s apart, a program calls `fallocate` for every free byte each 10 ms.
- **Symptom:** `RESERVE` fell from 28 MiB to 5 MiB within a second, and to about 0 on all nodes within 5 s. The metadata group then committed nothing, so `consumer release` ended with `outcome_unknown`, in 3 of 3 runs. With a filler that stopped at its first failure, the release succeeded, but 20 s later no history had expired (one run; see K14). Nothing was lost, and all runs recovered once the filler was deleted.
- **Cause, by the code and not traced:** Released space is free for any program until the node's retry takes it, and `useReserve` releases again after each failure.
- **Not tried:** Renaming preallocated files into place, which frees nothing in between.
