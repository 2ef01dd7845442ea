# vfollower-3: a sink did not continue if a failover loses its first claim or a change of `--prefix`

- **Found by** an independent model tester, on real processes.
- **Symptom:** without its tables the sink repeated "does not exist" forever. With the former prefixes it exited, and blamed another sink.
- **Cause:** it recognized a lost claim only if the stored one had the same prefixes and cluster.
- **Fix:** any claim with a lower number than the sink's own, makes it prepare the tables again, as at its start.
- **Rejected:** implying `--force`, as for a lost claim of the same records. Here it could delete rows that the user has not given up.
- **Missing tables:** creating them whenever they are missing was undone, because it caused [last1-1](last1-1-sink-spoils-a-restored-dump.md). The sink now keeps the position in the server's log at which it has created them.
  It creates them again only if a later start of the same database has recovered no further than that. A dropped database, schema or table meets no such condition.
- **Limit:** only the process that has created the tables knows that position, and only if the server reports it. Otherwise the sink reports the error until it is restarted.
- **Tests:** `TestSinkRepeatsALostClaim`, `TestRunningSinkCreatesOnlyTheTablesThatAFailoverHasLost`.
