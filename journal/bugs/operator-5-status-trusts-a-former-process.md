# operator-5: `status --check` trusts the heartbeat of a node's former process (open)

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** With 18 nodes, the check succeeded for about 50 ms after a node had been restarted with an empty disk.
- **Cause:** Above `maxPolledNodes`, `collectStatus` uses recorded heartbeats. A forwarder reports a disconnection only in its next batch.
- **Fix:** Not attempted yet.
- **Test:** `TestStatusOfALargeClusterDoesNotTrustTheHeartbeatOfAFormerProcess` in `internal/node/placement` expects the failure. It supplies the outdated heartbeat itself.
