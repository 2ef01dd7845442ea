# replication-5, operations-9: one unreadable file ended the node at every start

- **Found by:** an independent tester of replication (a model). A tester of operations found it too.
- **Symptom:** `EIO` from `placement/metadata`, or from listing a shard directory, made the process exit.
- **Cause:** Only checksum failures counted as damage when a machine opened.
- **Fix:** `classifyError` in `shard` treats missing and unreadable files as damage, and so does the metadata machine for read errors. `EUCLEAN` counts like `EIO`, and an unlistable log directory as a damaged log. A directory that cannot be deleted for such an error is renamed and left. Other errors, such as a missing permission or a later format version, still stop the node, since a rebuild would replace intact data.
- **Test:** `TestUnreadableReplicaIsDamaged`, `TestUnreadableMetadataFileDamagesOnlyItsReplica`.
