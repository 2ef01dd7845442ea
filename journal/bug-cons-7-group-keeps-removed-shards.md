# cons-7: A group with stored cursors kept the shards that a restore removed

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** After a restore to another shard count, a member with `AllowResnapshot`, such as `follow --group --allow-resnapshot`, got no empty snapshot of a shard that no
  longer existed. The copy kept keys that the restore had removed.
- **Cause:** The fix of [client-2](bug-client-2-foreign-cursor-ignored.md) finds such shards by their old cursors, and these were stored in the replaced cluster.
- **Fix:** A member that outlives its cluster clears every vacated shard of its filter, once it has joined the new group.
- **Open:** A member that starts after the restore, as every gRPC or HTTP stream does, has no state from which to learn the earlier shard count, and the new cluster has none
  of the group. A fix needs a new interface, which has not been built: the restore would record the backup's shard count in the cluster and in its later backups. As nothing
  tells a continued group from a new one, every group would then get batches of shards that do not exist.
- **Tried:** Each member with stored cursors and `AllowResnapshot` cleared every shard that the cluster lacks at its start. The handler of
  `TestMemberWithStoredCursorsClearsTheShardsOfAReplacedCluster`, which has one element per shard, panicked before any restore. A recorded shard count would limit that to restored
  clusters, but cannot avoid it: a group that began after the backup leaves no trace in the new cluster, so its member and that of a new group send the same requests to the same state.
- **Test:** `TestMemberWithStoredCursorsClearsTheShardsOfAReplacedCluster`, on real nodes; expected failure: `TestMemberThatStartsAfterARestoreClearsTheRemovedShards`.
- **Cost:** Each member gets those empty snapshots.
