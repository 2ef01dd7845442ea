package transport

import (
	"context"
	"errors"
	"io"
)

// NodeID identifies a node within a cluster.
type NodeID = uint32

// MaxMessageBytes is the size limit of one message.
const MaxMessageBytes = 15 << 20

var (
	// ErrClosed is returned after the transport was closed.
	ErrClosed = errors.New("transport is closed")
	// ErrUnreachable is wrapped by errors caused by a failed connection attempt.
	ErrUnreachable = errors.New("peer is unreachable")
	// ErrStalled is wrapped by the error of a snapshot that made no progress.
	ErrStalled = errors.New("snapshot transfer stalled")
)

// Class selects one of a peer's independent connections. Messages are ordered
// within a class and unordered between classes.
type Class uint8

const (
	// Control is for small, latency-critical messages: heartbeats and votes.
	Control Class = iota
	// Bulk is for messages that carry entries or must stay in order with them.
	Bulk
	// Probe is for large messages that test the path to a peer. Their loss blocks no other class, and causes no PeerEvent.
	Probe
	classCount
)

// PeerEvent is a hint about a peer. Events may repeat, and safety must not
// depend on them.
type PeerEvent uint8

const (
	// PeerReachable reports a new connection to the peer.
	PeerReachable PeerEvent = iota + 1
	// PeerUnreachable reports that messages to the peer may have been lost.
	PeerUnreachable
	// PeerGone reports that the peer's host refuses connections, so its process
	// is not running. It implies PeerUnreachable.
	PeerGone
)

// Transport is the sending side. All methods are safe for concurrent use.
type Transport interface {
	// Start installs the handler. Call it once, before the other methods.
	Start(handler Handler)

	// Send queues a copy of message. It never blocks. The result is false if the
	// message was dropped at once (full queue, oversized message, closed transport).
	// A queued message may still be lost, but is never duplicated or reordered within
	// its class.
	Send(to NodeID, class Class, message []byte) bool

	// GetBulkStatus never blocks.
	GetBulkStatus(to NodeID) BulkStatus
	// HasSentLargeBatch reports whether the Bulk link to a node has written more than an Ethernet packet at once in the last second.
	HasSentLargeBatch(to NodeID) bool

	// SendSnapshot streams header and the output of writeBody to the peer's
	// HandleSnapshot on a dedicated connection, and returns once that handler has.
	// Only the text of its error arrives. There is no overall timeout: the transfer
	// fails when progress stops.
	SendSnapshot(ctx context.Context, to NodeID, header []byte, writeBody func(io.Writer) error) error
}

// Handler is the receiving side. Its methods are called concurrently.
type Handler interface {
	// HandleMessages delivers messages in order; calls are serialised per sender
	// and class. It must return promptly. The handler may retain each message's
	// bytes, but not the outer slice.
	HandleMessages(from NodeID, messages [][]byte)

	// HandleSnapshot receives a snapshot. body returns io.EOF only if the sender's
	// writeBody succeeded. It must return once ctx is done or body fails.
	HandleSnapshot(ctx context.Context, from NodeID, header []byte, body io.Reader) error

	// HandlePeerEvent must return promptly. It is never called from within Send.
	HandlePeerEvent(peer NodeID, event PeerEvent)
}
