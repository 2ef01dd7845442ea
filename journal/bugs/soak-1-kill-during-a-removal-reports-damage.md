# soak-1: a kill during the removal of a replica reports damage

- **Found by:** [an hour of restarts and moves](../soak.md) (a model), once. Later an unrelated change shifted the schedule of the simulation's `zones` run, whose power loss then came 8 ms after a removal and failed it.
- **Symptom:** A node was killed just after it had begun to delete a replica that had moved away. After its restart it logged `replica is damaged and stops serving`, with `durable index 0 is outside the log [61857, 61915]`.
  It deleted that replica again 0.3 s later. The shard had its three other replicas, and no answer was wrong.
- **Cause:** `replica.remove` discarded the store without waiting for the sync of the tombstone, because that sync may need the space that the removal frees. A kill in between left a log without its store.
- **Fix:** A store is discarded only once its tombstone is durable: at a removal, after preserved entries, and when a new replica replaces it.
- **Cost:** The space is freed one sync later.
- **Remains:** On a low disk the store still goes first. A start cannot tell the result from a deleted directory, so a kill in that interval still gives the false report.
- **Test:** `TestPowerLossDuringARemovalReportsNoDamage`.
