# feature-1: a read at a time before lost history returned a later state

- **Found by:** an independent tester of recovery, time and backups (a model).
- **Symptom:** `cluster recover` restarted a shard from a replica that was still fetching its history. `get --at` for an earlier second then returned a value that was written after that second.
  `export --at`, `backup create --at`, `undo --since` and `consumer seek` used the same root.
- **Cause:** A second resolves to the first root that was superseded after it. That is right only if every missing root has expired. The repair rebuilt the store from its oldest surviving root, and cleared its partial mark.
- **Fix:** The timeline dates only stamps whose roots the shard has or has expired. The recovery drops the earlier marks, so those seconds get `resnapshot`.
- **Tests:** `TestRecoverFromAReplicaWithPartialHistory`, `TestDroppedTimesLeaveTheLaterOnes`.
- **Cost:** The time for which the oldest surviving root was current gets `resnapshot` too, since its start is not stored.
