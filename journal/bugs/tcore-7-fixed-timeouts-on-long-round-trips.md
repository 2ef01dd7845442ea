# tcore-7: fixed timeouts fail on long round trips (open)

- **Found by:** an independent tester of the core (a model).
- **Symptom:** `cluster init` failed from a round trip of 280 ms with TLS, `status` at 450 ms, and a group member at 1.1 s.
- **Cause:** Three limits ignore the caller's timeout: 400 ms for a dial, which `identifyEndpoint` does not repeat; 1 s for a join call on a new connection; and 1 s for a group heartbeat.
- **Fix:** Not attempted yet.
- **Test:** `TestMemberGetsShardsOverALongRoundTrip` in `client` expects the failure. It covers only the group heartbeat.
