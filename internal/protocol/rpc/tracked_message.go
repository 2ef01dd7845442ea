package rpc

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// TrackedMessage is a message whose sender learns how long gRPC holds it. SendMsg returns once a message
// is queued, however large it is, and the queue outlives the stream's handler.
//
// gRPC releases an encoding as soon as it has compressed it, so a stream must send with SendTracked.
type TrackedMessage interface {
	// GetMessage returns what to encode.
	GetMessage() any
	// GetContext returns a context of the call that sends the message.
	GetContext() context.Context
	// HandleEncoding receives the memory that the encoding takes. It is skipped for a message that frames send at once.
	HandleEncoding(byteCount int)
	// HandleCancellation runs if the stream ended during the send. gRPC then discards the encoding, and
	// HandleRelease may or may not follow.
	HandleCancellation()
	// HandleRelease runs once gRPC has written or discarded the encoding, and may not run if the connection
	// closes first. Neither it nor HandleCancellation may block, because they run on the connection's writer.
	HandleRelease()
}

// releaseNotifier is the empty buffer that ends the encoding of a TrackedMessage.
type releaseNotifier struct {
	mem.SliceBuffer
	message        TrackedMessage
	referenceCount atomic.Int32
	isQueued       atomic.Bool
}

func newReleaseNotifier(message TrackedMessage) *releaseNotifier {
	n := &releaseNotifier{message: message}
	n.referenceCount.Store(1)
	return n
}

func (n *releaseNotifier) Ref() { n.referenceCount.Add(1) }

// Free first runs after gRPC has queued or refused the message. gRPC drops a message without freeing it if the end of its stream
// was queued before it, and it cancels the stream's context before it queues that end.
func (n *releaseNotifier) Free() {
	if !n.isQueued.Swap(true) && hasStreamEnded(n.message.GetContext()) {
		n.message.HandleCancellation()
	}
	if n.referenceCount.Add(-1) == 0 {
		n.message.HandleRelease()
	}
}

// hasStreamEnded ignores the cancellation of a derived ctx, which frees no queued message.
func hasStreamEnded(ctx context.Context) bool {
	stream, found := grpc.ServerTransportStreamFromContext(ctx).(interface{ Context() context.Context })
	return found && stream.Context().Err() != nil
}

func (c codec) marshalTracked(message TrackedMessage) (mem.BufferSlice, error) {
	buffers, err := c.Marshal(message.GetMessage())
	if err != nil {
		return nil, err
	}
	message.HandleEncoding(buffers.Len())
	return append(buffers, newReleaseNotifier(message)), nil
}
