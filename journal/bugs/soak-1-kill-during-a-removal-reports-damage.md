# soak-1: a kill during the removal of a replica reports damage (open)

- **Found by:** [an hour of restarts and moves](../soak.md) (a model), once.
- **Symptom:** A node was killed 0.3 s after it had begun to delete a replica that had moved away. After its restart it logged `replica is damaged and stops serving`, with `durable index 0 is outside the log [61857, 61915]`.
  It deleted that replica again 0.3 s later. The shard had its three other replicas, and no answer was wrong.
- **Cause (read, not traced):** `replica.remove` discards the store without waiting for the sync of the tombstone, because that sync may need the space that the removal frees. A kill in between leaves a log without its store.
- **Fix:** None. A start cannot tell this from a deleted directory, which is damage. Waiting for the sync unless the disk is low should close the interval; that was not built.
- **Test:** None.
- **Cost:** An error in the log, and presumably `RootdiffReplicaDamaged` for an hour.
