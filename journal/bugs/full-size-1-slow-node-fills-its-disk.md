# full-size-1: a slow node filled its disk during bulk writes

**Open, with no expected-failure test, and no fix was tried.**

- **Found by:** [a full-size run](../where-the-time-goes.md#after-the-overload-fixes), once.
- **Symptom:** A node with 46% of steal time crossed its disk reserve during 15 minutes of bulk updates, and ten minutes later had no free space. Its 13 replicas took 23 GB, and about 16 on its peers. Its shards continued on their other two replicas.
- **Cause:** Not traced. It had done a fifth fewer merges than its peers early in that phase. A minority's limit slows the writes once the backlog exceeds a quarter of the free space, but never below half of the merges' rate, and a full minority refuses nothing.
