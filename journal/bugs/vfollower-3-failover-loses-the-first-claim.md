# vfollower-3 (partly open): a sink does not continue if a failover loses its first claim or a change of `--prefix`

- **Found by** an independent model tester, on real processes.
- **Symptom:** without its tables the sink repeated "does not exist" forever. With the former prefixes it exited, and blamed another sink.
- **Cause:** it recognized a lost claim only if the stored one had the same prefixes and cluster.
- **Fix:** any claim with a lower number than the sink's own, makes it prepare the tables again, as at its start.
- **Rejected:** implying `--force`, as for a lost claim of the same records. Here it could delete rows that the user has not given up.
- **Remains:** without its tables, the sink reports the error until it is restarted. Creating them again was undone, because it caused [last1-1](last1-1-sink-spoils-a-restored-dump.md).
- **Test:** `TestSinkRepeatsALostClaim`.
