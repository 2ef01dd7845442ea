# operator-5: `status --check` trusted the heartbeat of a node's former process

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** With 18 nodes, the check succeeded for about 50 ms after a node had been restarted with an empty disk.
- **Cause:** Above `maxPolledNodes`, `collectStatus` uses recorded heartbeats. A forwarder reports a disconnection only in its next batch.
- **Fix:** Heartbeats alone can only make the status unhealthy. If they show no failure, the leader polls every member, and builds the status again. For a node that is too slow, it takes a heartbeat that was sent during the poll.
- **Rejected:** Waiting for one batch window misses a machine that has lost power, whose call does not break. Waiting for every node's next heartbeat adds over a second to each call.
- **Cost:** One connection per node for each healthy status, 128 at a time. A caller that waits for health pays that once. It was not measured on a large cluster.
- **Test:** `TestStatusOfALargeClusterDoesNotTrustTheHeartbeatOfAFormerProcess`.
