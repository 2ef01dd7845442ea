package sendlimit

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// messageOverheadBytes estimates what gRPC allocates for a queued message beside its encoding.
const messageOverheadBytes = 512

// Stream counts the pending writes of one response. It is safe for concurrent use, and needs no closing.
type Stream struct {
	limiter        *Limiter
	peer           *peer.Peer
	getQueuedBytes func() int
	connection     net.Conn // Used only by the limiter's checks.

	// The remaining fields are guarded by Limiter.mutex.
	pendingCount, pendingBytes int
	// progressAt is when a write last ended, or began while none was pending.
	progressAt time.Time
}

// NewStream returns the Stream of the request with context ctx, which must have a peer.Peer for the limit
// to apply. getQueuedBytes, which may be nil, returns what the response holds beside its pending writes.
func (l *Limiter) NewStream(ctx context.Context, getQueuedBytes func() int) *Stream {
	sender, _ := peer.FromContext(ctx)
	return &Stream{limiter: l, peer: sender, getQueuedBytes: getQueuedBytes}
}

func (s *Stream) findConnection() net.Conn {
	if s.connection == nil && s.peer != nil {
		s.connection = s.limiter.config.FindConnection(s.peer.LocalAddr, s.peer.Addr)
	}
	return s.connection
}

// BeginWrite records that byteCount bytes are held until the matching EndWrite.
func (s *Stream) BeginWrite(byteCount int) {
	l, now := s.limiter, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.pendingBytes += byteCount
	if s.pendingCount++; s.pendingCount == 1 {
		s.progressAt, l.pendingStreams[s] = now, struct{}{}
		l.scheduleCheck()
	}
}

// EndWrite takes the byteCount of its BeginWrite.
func (s *Stream) EndWrite(byteCount int) {
	l, now := s.limiter, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.pendingBytes, s.progressAt = s.pendingBytes-byteCount, now
	if s.pendingCount--; s.pendingCount == 0 {
		delete(l.pendingStreams, s)
	}
}

// TrackMessage returns a gRPC message to send instead of message. It is a pending write until gRPC has
// written or discarded it. onSent, which may be nil, then runs and must not block.
func (s *Stream) TrackMessage(message any, onSent func()) rpc.TrackedMessage {
	return &trackedMessage{stream: s, message: message, onSent: onSent}
}

type trackedMessage struct {
	stream    *Stream
	message   any
	onSent    func()
	heldBytes int
}

func (m *trackedMessage) GetMessage() any { return m.message }

func (m *trackedMessage) HandleEncoding(byteCount int) {
	m.message, m.heldBytes = nil, byteCount+messageOverheadBytes
	m.stream.BeginWrite(m.heldBytes)
}

func (m *trackedMessage) HandleRelease() {
	m.stream.EndWrite(m.heldBytes)
	if m.onSent != nil {
		m.onSent()
	}
}
