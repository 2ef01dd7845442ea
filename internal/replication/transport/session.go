package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	// maxBatchBytes bounds a batch, unless it holds a single message.
	maxBatchBytes = 512 << 10

	// The fields of a peerpb.TransportBatch after the first, which writeBatch encodes without copying the messages.
	messagesField                 = 5
	acknowledgementRequestedField = 6

	// A batch is a probe, which the receiver acknowledges, if probeInterval or
	// probeBytes have passed since the last. probeBytes is below frame.MaxWritableBytes,
	// so a link with a backlog always has a probe outstanding.
	probeInterval = 200 * time.Millisecond
	probeBytes    = 32 << 10

	// A probe's timeout is baseTimeoutTicks, plus a tick for each bytesPerTick that
	// precede it, up to maxTimeoutTicks.
	baseTimeoutTicks = 3
	bytesPerTick     = 128 << 10
	maxTimeoutTicks  = 10

	gracefulCloseTimeout = time.Second
)

// session is one message stream on its own connection.
type session struct {
	link       *link
	connection *peerConnection
	stream     peerpb.Transport_StreamMessagesClient
	startTime  time.Time
	// Cancelling ctx closes the connection.
	ctx    context.Context
	cancel context.CancelCauseFunc

	progressSignal chan struct{} // an acknowledgement arrived

	// link.mutex guards these.
	sender *rpc.Sender
	// parts and headers are the buffers of writeBatch.
	parts         [][]byte
	headers       []byte
	lastProbeTime time.Time
	unprobedBytes int

	mutex sync.Mutex // Guards the fields below.
	// probeSizes holds, for each outstanding probe, the bytes since the one before.
	probeSizes []int
	// overdueTimer fires if some probe has been outstanding for a whole tick.
	overdueTimer *time.Timer
}

// openSession performs the handshake within handshakeContext. It takes ownership
// of connection.
func openSession(handshakeContext context.Context, link *link, connection *peerConnection) (*session, error) {
	t := link.transport
	s := &session{
		link: link, connection: connection, startTime: time.Now(),
		progressSignal: make(chan struct{}, 1),
	}
	s.overdueTimer = time.NewTimer(tickInterval)
	s.ctx, s.cancel = context.WithCancelCause(t.lifetime)
	t.tasks.Go(func() {
		<-s.ctx.Done()
		connection.closeSocket()
	})
	defer context.AfterFunc(handshakeContext, func() { s.cancel(handshakeContext.Err()) })()

	var err error
	s.stream, err = peerpb.NewTransportClient(connection).StreamMessages(s.ctx)
	if err == nil {
		// Recv reports the cause of a failed Send.
		_ = s.stream.Send(&peerpb.TransportBatch{
			Hello: t.buildHello(link.peerID), MessageClass: uint32(link.class), ProcessId: t.processID, StreamNumber: t.streamNumber.Add(1),
		})
		_, err = s.stream.Recv()
	}
	if err != nil {
		s.cancel(err)
		return nil, context.Cause(s.ctx)
	}
	s.sender = rpc.NewSender(s.stream, link.drainQueue)
	return s, nil
}

func (s *session) start() {
	s.link.transport.tasks.Go(func() { s.cancel(rpc.ReceiveEach(s.stream, s.handleAcknowledgement)) })
}

func (s *session) handleAcknowledgement([]byte) error {
	s.mutex.Lock()
	s.probeSizes = s.probeSizes[min(1, len(s.probeSizes)):]
	if len(s.probeSizes) == 0 {
		s.overdueTimer.Stop()
	}
	s.mutex.Unlock()
	wait.Notify(s.progressSignal)
	return nil
}

// checkProgress reports whether a probe is outstanding and no acknowledgement
// arrived since the last call, and the timeout of that probe.
func (s *session) checkProgress() (timeoutTicks int, waiting bool) {
	select {
	case <-s.progressSignal:
		return 0, false
	default:
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.probeSizes) == 0 {
		return 0, false
	}
	return min(baseTimeoutTicks+s.probeSizes[0]/bytesPerTick, maxTimeoutTicks), true
}

func (s *session) hasOutstandingProbe() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.probeSizes) > 0
}

// writeBatch requires link.mutex, and never blocks. After a failure the reader of the acknowledgements has the stream's status.
func (s *session) writeBatch(messages ...[]byte) {
	parts, headers, batchBytes := s.parts[:0], s.headers[:0], 0
	for _, message := range messages {
		start := len(headers)
		headers = protowire.AppendVarint(protowire.AppendTag(headers, messagesField, protowire.BytesType), uint64(len(message)))
		parts, batchBytes = append(parts, headers[start:], message), batchBytes+len(headers)-start+len(message)
	}
	s.unprobedBytes += batchBytes
	now := time.Now()
	if s.unprobedBytes >= probeBytes || now.Sub(s.lastProbeTime) >= probeInterval {
		start := len(headers)
		headers = protowire.AppendVarint(protowire.AppendTag(headers, acknowledgementRequestedField, protowire.VarintType), 1)
		parts = append(parts, headers[start:])
		s.recordProbe(now)
	}
	counters := &s.link.transport.counters
	counters.sentBatches.Add(1)
	counters.sentMessages.Add(uint64(len(messages)))
	counters.sentBytes.Add(uint64(batchBytes))
	if batchBytes > largeBatchBytes {
		s.link.meter.largeBatchSentAt.Store(new(now))
	}
	_ = s.sender.Send(parts...)
	clear(parts)
	s.parts, s.headers = parts, headers
}

func (s *session) recordProbe(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probeSizes = append(s.probeSizes, s.unprobedBytes)
	if len(s.probeSizes) == 1 {
		s.overdueTimer.Reset(tickInterval)
	}
	s.lastProbeTime, s.unprobedBytes = now, 0
}

// closeGracefully half-closes the stream first, so that the receiver does not
// suspect a crash.
func (s *session) closeGracefully() {
	_ = s.stream.CloseSend()
	select {
	case <-s.ctx.Done():
	case <-time.After(gracefulCloseTimeout):
	}
	s.cancel(context.Canceled)
}
