# client-10: an idle client's first call after a restore failed

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** six kinds of call failed at once, 10 s after the restore. So did the first asynchronous writes.
- **Cause:** a call was bound to the cached cluster, which its own failure closed.
- **Fix:** `retryOnReplacement` repeats a call that has had no effect. A refused cursor first revalidates the cluster ID. Queued asynchronous writes that cannot have been applied
  move to the new cluster in issue order, before any later write, and a running `Flush` follows them. `import` is pinned to its first cluster, since it would otherwise report
  success with its earlier records in the old one.
- **Tests:** `TestFirstCallAfterAReplacementUsesTheNewCluster`, `TestAsynchronousWritesOfAnIdleClientMoveToTheNewCluster`, `TestPinnedWritesStayOutOfTheNewCluster`.
- **Cost:** one topology request before a call returns `ErrResnapshotRequired` without having delivered anything; a counter and 8 bytes per asynchronous write (not measured).
- **Resolution:** The tests were deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
