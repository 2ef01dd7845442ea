# tguard-4: a restored disk with a leftover marker kept a revoked token valid

- **Found by:** an independent tester of the security fixes (a model).
- **Symptom:** The node completed a majority that had missed a revocation, and the token worked without limit.
- **Cause:** The token lease trusted the marker, and did not learn that the node's peers had refused the disk.
- **Fix:** That refusal now ends the node's lease and its part in other nodes' majorities, also across restarts.
- **Test:** `TestLeftoverMarkerDoesNotKeepARevokedToken`.
- **Remains:** A lease that another node obtained before the refusal lasts its 10 minutes. If no running node saw the run that left the marker, nobody refuses the disk. That equals a plain restart of a majority that never had the revocation, which must keep its tokens, so there is no fix. `TestLeftoverMarkerOfAnUnobservedRunDoesNotKeepARevokedToken` expects that failure.
- **Rejected:** Counting the marker only once a peer has accepted the node's recovery number would stop the tokens after a plain restart in a majority that has none of the node's shard peers.
- **Resolution:** What remained is closed with [hist-5](hist-5-unreachable-marker.md#resolution), and its test is an assertion.
