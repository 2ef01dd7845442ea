# record-4: a backoff outlasted the loss of a quorum

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** Subscribers of a cut-off relay got the latest root up to 7 s after the quorum returned.
- **Cause:** A hedge that also listed the shard as stale was closed, and the next waited for 4 to 8 s.
- **Fix:** The hedge stays open while no relay confirms the shard, if its relay hosts the shard or most shards are stale.
- **Test:** `TestRegainedQuorumReachesAClientOfACutOffRelay`.
- **Cost and limits:** During such an outage a client has a stream to each of those relays.
