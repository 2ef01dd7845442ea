# client-10: an idle client's first call after a restore failed

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** six kinds of call failed at once, 10 s after the restore.
- **Cause:** a call was bound to the cached cluster, which its own failure closed.
- **Fix:** `retryOnReplacement` repeats a call that has had no effect. A refused cursor first revalidates the cluster ID. Queued asynchronous writes still fail, with a definite error unless they were sent.
- **Test:** `TestFirstCallAfterAReplacementUsesTheNewCluster`.
- **Cost:** one topology request before a call returns `ErrResnapshotRequired` without having delivered anything.
