# replication-4: a failed fsync blocked all later snapshots

- **Found by:** an independent tester of replication (a model).
- **Symptom:** After one `EIO` from the fsync of `shards/`, the node went on, and every snapshot failed with `file exists`.
- **Cause:** Each caller decided whether a failed fsync was fatal. Snapshots, merges and the placement files only logged it.
- **Fix:** The node's filesystem wrapper stops the node at any failed fsync. A directory installation that fails halfway stops it too, and the next start completes it.
- **Test:** `TestEveryFailedSyncStopsTheNode`, `TestFailedInstallationStopsTheNode`.
- **Cost:** A failed fsync in a merge now stops the node, as documented.
