# replication-14: a rebuild left two voters

- **Found by:** an independent tester of the replicated core (a model).
- **Symptom:** a disk was replaced during another replica's rebuild, and the shard never had a leader again.
- **Cause:** a rebuild removed the damaged replica with its intact log and its vote.
- **Fix:** from format version 3 the leader sends a damaged replica a snapshot, and the configuration does not change.
- **Test:** `TestRebuildToleratesTheLossOfAnotherDisk`. `TestSimulationInFormatVersion2` covers the earlier procedure, which mixed clusters still use.
