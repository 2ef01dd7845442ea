package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

var (
	errNotRunning = status.Error(codes.Unavailable, "transport is not running")
	errSuperseded = status.Error(codes.Aborted, "stream is superseded by a newer one")
)

// service is the receiving side of GRPC.
type service struct {
	peerpb.UnimplementedTransportServer
	transport *GRPC
}

// inboundOrder keeps the messages of one sender and class in order across
// streams: once a stream has delivered, older streams may not.
type inboundOrder struct {
	mutex        sync.Mutex // held during delivery
	processID    uint64
	streamNumber uint64
}

func (t *GRPC) checkHello(hello *peerpb.TransportHello) error {
	switch {
	case hello.GetProtocolVersion() != protocolVersion:
		return status.Errorf(codes.FailedPrecondition, "expected peer protocol version %d, actual %d", protocolVersion, hello.GetProtocolVersion())
	case hello.ClusterId != t.config.ClusterID:
		return status.Errorf(codes.FailedPrecondition, "expected cluster ID %q, actual %q", t.config.ClusterID, hello.ClusterId)
	case hello.ToNodeId != t.config.NodeID:
		return status.Errorf(codes.FailedPrecondition, "expected destination node %d, actual %d", t.config.NodeID, hello.ToNodeId)
	}
	return nil
}

// runUntilDone runs serve as a task, and returns early when ctx ends. Only the
// return of a gRPC handler interrupts a blocked Recv, so serve needs its own goroutine.
func (t *GRPC) runUntilDone(ctx context.Context, serve func() error) error {
	if !t.beginTask() {
		return errNotRunning
	}
	result := make(chan error, 1)
	go func() {
		defer t.tasks.Done()
		result <- serve()
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return status.Error(codes.Unavailable, context.Cause(ctx).Error())
	}
}

func (s *service) StreamMessages(stream peerpb.Transport_StreamMessagesServer) error {
	t := s.transport
	return t.runUntilDone(t.lifetime, func() error {
		opening, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := t.checkHello(opening.Hello); err != nil {
			return err
		}
		if opening.MessageClass >= uint32(classCount) {
			return status.Errorf(codes.InvalidArgument, "expected a message class below %d, actual %d", classCount, opening.MessageClass)
		}
		sender := t.getPeer(opening.Hello.FromNodeId)
		// The sender is up, so links that wait to redial it need not wait.
		for class := range classCount {
			wait.Notify(sender.links[class].redialSignal)
		}
		hasDelivered, err := t.receiveBatches(stream, opening, &sender.inbound[opening.MessageClass])
		if errors.Is(err, io.EOF) {
			return nil
		}
		if hasDelivered && !errors.Is(err, errSuperseded) {
			// Dialling the sender tells whether its process is gone.
			sender.links[Control].activate()
		}
		return err
	})
}

func (t *GRPC) receiveBatches(stream peerpb.Transport_StreamMessagesServer, opening *peerpb.TransportBatch, order *inboundOrder) (hasDelivered bool, err error) {
	if err := stream.Send(&peerpb.TransportAcknowledgement{}); err != nil {
		return false, err
	}
	sender, batch := rpc.NewSender(stream, nil), new(peerpb.TransportBatch)
	err = rpc.ReceiveEach(stream, func(encoded []byte) error {
		// Decoding appends to the reused batch. Its messages alias the copy, since the handler retains them.
		clear(batch.Messages)
		batch.Messages, batch.AcknowledgementRequested = batch.Messages[:0], false
		if err := batch.UnmarshalVTUnsafe(bytes.Clone(encoded)); err != nil {
			return status.Errorf(codes.InvalidArgument, "decode a batch of %d bytes: %v", len(encoded), err)
		}
		if len(batch.Messages) > 0 {
			if !t.deliverMessages(opening, order, batch.Messages, !hasDelivered) {
				return errSuperseded
			}
			hasDelivered = true
		}
		if batch.AcknowledgementRequested {
			return sender.Send() // An acknowledgement has no fields.
		}
		return nil
	})
	return hasDelivered, err
}

// deliverMessages returns false if the stream is superseded. A stream's first
// delivery supersedes the streams of other processes.
func (t *GRPC) deliverMessages(opening *peerpb.TransportBatch, order *inboundOrder, messages [][]byte, isFirst bool) bool {
	order.mutex.Lock()
	defer order.mutex.Unlock()
	if sameProcess := order.processID == opening.ProcessId; (sameProcess && opening.StreamNumber < order.streamNumber) || (!sameProcess && !isFirst) {
		return false
	}
	order.processID, order.streamNumber = opening.ProcessId, opening.StreamNumber
	t.counters.receivedMessages.Add(uint64(len(messages)))
	t.handler.HandleMessages(opening.Hello.FromNodeId, messages)
	return true
}
