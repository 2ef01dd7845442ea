// Package transport carries opaque messages and snapshots between nodes.
//
// [Transport] and [Handler] are the whole contract, so a simulation can replace
// the gRPC implementation with an in-memory one.
//
// [GRPC] keeps one link per peer and [Class]. A link dials on first use, owns one
// TCP connection with one stream, and stops when idle, so cost follows the peers
// in use and not the cluster size. Send writes to the socket itself. Only messages
// that wait for a connection or for flow control are queued, and form batches.
//
// Failure detection never waits for TCP's retransmission timers:
//
//   - Some batches request an acknowledgement. If none arrives in time, the link
//     dials a replacement but keeps using the old stream, and abandons the
//     replacement if the old stream answers first. Each false alarm doubles the
//     timeout for a while, so a busy machine causes no reconnect storm.
//   - When the Control link loses a peer, the Bulk link dials a replacement too.
//   - Neither rule replaces a Bulk stream while the network carries the bytes that it waits for.
//   - Connection attempts overlap, one every 200 ms, so one starts soon after a
//     partition heals. They slow down while the peer's kernel accepts connections
//     that its process does not answer, and while many share the node's dial limiter.
//   - A broken stream, in either direction, is redialled at once, and a refused
//     connection is reported as [PeerGone].
package transport
