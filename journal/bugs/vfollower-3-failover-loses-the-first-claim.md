# vfollower-3: a sink does not continue if a failover loses its first claim or a change of `--prefix`

- **Found by** an independent model tester, on real processes.
- **Symptom:** without its tables the sink repeated "does not exist" forever. With the former prefixes it exited, and blamed another sink.
- **Cause:** it recognized a lost claim only if the stored one had the same prefixes and cluster.
- **Fix:** a missing state table, or any claim with a lower number than the sink's own, makes it prepare the tables again, as at its start.
- **Rejected:** implying `--force`, as for a lost claim of the same records. Here it could delete rows that the user has not given up.
- **Cost:** a running sink also creates state tables again that somebody has dropped.
- **Test:** `TestSinkRepeatsALostClaim`.
