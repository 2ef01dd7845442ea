# upgrade-2: `verify` prefers the versions that a rollback has lost

**Symptom.** `follow --allow-resnapshot` printed a correct new snapshot after a restore from disk images, and `verify` reported a mismatch for its file.

**Cause.** The highest version wins, and the snapshot had a lower one than the lost changes.

**Resolution.** A snapshot of an earlier generation than its `previous_cursor`, in the same cluster, drops the shard's earlier lines. Letting every snapshot drop the earlier lines of
its file was rejected: the concatenated files of a group have lower snapshots too. Test: `TestSnapshotOfAnEarlierVersionWinsOnlyAfterARollback`.
