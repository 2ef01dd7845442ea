package transport

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

const (
	// maxBatchBytes bounds a gRPC message, unless it holds a single message.
	maxBatchBytes = 512 << 10
	// messageOverheadBytes is an upper bound on a message's protobuf tag and length.
	messageOverheadBytes = 5
	// maxIdleBufferBytes bounds the queue buffers kept for reuse.
	maxIdleBufferBytes = 4 << 20

	// A batch is a probe, which the receiver acknowledges, if probeInterval or
	// probeBytes have passed since the last. probeBytes is below gRPC's write quota of
	// 64 KiB, so a blocked writer always has a probe outstanding.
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

	writeSignal    chan struct{}
	closeSignal    chan struct{}
	progressSignal chan struct{} // an acknowledgement arrived

	// These belong to the writer goroutine.
	batch         peerpb.TransportBatch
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
		writeSignal: make(chan struct{}, 1), closeSignal: make(chan struct{}), progressSignal: make(chan struct{}, 1),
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
	return s, nil
}

func (s *session) start() {
	s.link.transport.tasks.Go(func() { s.cancel(s.readAcknowledgements()) })
	s.link.transport.tasks.Go(func() {
		// After io.EOF the reader has the stream's status.
		if err := s.writeBatches(); err != nil && !errors.Is(err, io.EOF) {
			s.cancel(err)
		}
	})
}

func (s *session) readAcknowledgements() error {
	var acknowledgement peerpb.TransportAcknowledgement
	for {
		if err := s.stream.RecvMsg(&acknowledgement); err != nil {
			return err
		}
		s.mutex.Lock()
		s.probeSizes = s.probeSizes[min(1, len(s.probeSizes)):]
		if len(s.probeSizes) == 0 {
			s.overdueTimer.Stop()
		}
		s.mutex.Unlock()
		wait.Notify(s.progressSignal)
	}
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

func (s *session) writeBatches() error {
	var queue messageQueue
	for {
		select {
		case <-s.writeSignal:
		case <-s.closeSignal:
			return s.stream.CloseSend()
		case <-s.ctx.Done():
			return nil
		}
		queue = s.link.swapQueue(s, queue)
		if err := s.writeQueue(queue); err != nil {
			return err
		}
		queue = (messageQueue{queue.data[:0], queue.endOffsets[:0]})
		if cap(queue.data) > maxIdleBufferBytes {
			queue = messageQueue{}
		}
	}
}

func (s *session) writeQueue(queue messageQueue) error {
	batchBytes, start := 0, 0
	for _, end := range queue.endOffsets {
		size := end - start + messageOverheadBytes
		if batchBytes > 0 && batchBytes+size > maxBatchBytes {
			if err := s.writeBatch(batchBytes); err != nil {
				return err
			}
			batchBytes = 0
		}
		s.batch.Messages = append(s.batch.Messages, queue.data[start:end])
		batchBytes, start = batchBytes+size, end
	}
	return s.writeBatch(batchBytes)
}

// writeBatch sends and empties s.batch. An empty batch is sent only as a probe.
func (s *session) writeBatch(batchBytes int) error {
	batch := &s.batch
	s.unprobedBytes += batchBytes
	batch.AcknowledgementRequested = s.unprobedBytes >= probeBytes || time.Since(s.lastProbeTime) >= probeInterval
	if batch.AcknowledgementRequested {
		s.mutex.Lock()
		s.probeSizes = append(s.probeSizes, s.unprobedBytes)
		if len(s.probeSizes) == 1 {
			s.overdueTimer.Reset(tickInterval)
		}
		s.mutex.Unlock()
		s.lastProbeTime, s.unprobedBytes = time.Now(), 0
	} else if batchBytes == 0 {
		return nil
	}
	counters := &s.link.transport.counters
	counters.sentBatches.Add(1)
	counters.sentMessages.Add(uint64(len(batch.Messages)))
	counters.sentBytes.Add(uint64(batchBytes))
	if batchBytes > largeBatchBytes {
		s.link.meter.largeBatchSentAt.Store(new(time.Now()))
	}
	// The codec copies the messages before Send returns.
	err := s.stream.Send(batch)
	clear(batch.Messages)
	batch.Messages = batch.Messages[:0]
	return err
}

// closeGracefully half-closes the stream first, so that the receiver does not
// suspect a crash.
func (s *session) closeGracefully() {
	close(s.closeSignal)
	select {
	case <-s.ctx.Done():
	case <-time.After(gracefulCloseTimeout):
	}
	s.cancel(context.Canceled)
}
