# cons-7: A group with stored cursors kept the shards that a restore removed

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** After a restore to another shard count, a member with `AllowResnapshot`, such as `follow --group --allow-resnapshot`, got no empty snapshot of a shard that no
  longer existed. The copy kept keys that the restore had removed.
- **Cause:** The fix of [client-2](client-2-foreign-cursor-ignored.md) finds such shards by their old cursors, and these were stored in the replaced cluster.
- **Fix:** A member that outlives its cluster clears every vacated shard of its filter, once it has joined the new group.
- **Open:** A member that starts after the restore, as every gRPC or HTTP stream does, has no state from which to learn the earlier shard count, and the new cluster has none
  of the group.
- **Tried:** Each member with stored cursors and `AllowResnapshot` cleared every shard that the cluster lacks at its start. The handler of
  `TestMemberWithStoredCursorsClearsTheShardsOfAReplacedCluster`, which has one element per shard, panicked before any restore.
- **Tried next:** `backup restore` recorded the backup's shard count in the metadata through a new call, the topology carried it, and such members cleared those shards. On real
  nodes, after a restore from 4 shards to 2, an HTTP member's copy then had no removed key, against 8 before. But a member of a new group that keeps one list per shard of its
  `assignment`, as the released manual allows, failed on the batch of shard 2 at each of 3 connections, whether that batch preceded the assignment or followed it. It works with the
  released nodes. The change was not kept.
- **No compatible fix:** The new cluster does not know the removed keys, so only a snapshot of their former shard can delete them. One of those two members needs that batch and the other
  cannot take it, yet they send the same requests to the same state: a group that began after the backup leaves no trace in it.
- **Test:** `TestMemberWithStoredCursorsClearsTheShardsOfAReplacedCluster`, on real nodes; expected failure: `TestMemberThatStartsAfterARestoreClearsTheRemovedShards`.
- **Cost:** Each member gets those empty snapshots.
- **Resolution:** `backup restore` stores the former shard counts, and manifests carry them on. The coordinator assigns each vacated shard until
  one empty snapshot of it is confirmed, so a member that indexes by its assignment can take the batch. Test: `TestMemberThatStartsAfterARestoreClearsTheRemovedShards`.
