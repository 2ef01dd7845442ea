# guards-7: Idle connections kept a restarted node out of the cluster

- **Found by:** an independent tester of limits (a model).
- **Symptom:** With the gRPC ports of two nodes full of connections without a credential, the third could not rejoin.
- **Cause:** Nodes and clients shared one limit, which was applied before anything identified a connection.
- **Fix:** The port accepts an eighth more, and applies the limit at a connection's first authenticated call, unless that is a node's. When the eighth is used up too, a new connection replaces the oldest without such a call. A node is known by its certificate, or without TLS by its user agent or a peer method.
- **Test:** `TestIdleConnectionsLeaveRoomForNodes`.
- **Cost and limits:** A client above the limit loses its first call instead of its handshake, so a gRPC library that picks the first reachable address does not move on by itself. The port may take 45/64 of the descriptors instead of 40/64.
