package rpc

import "google.golang.org/grpc/mem"

// TrackedMessage is a message whose sender learns how long gRPC holds it. SendMsg returns once a message
// is queued, however large it is, and the queue outlives the stream's handler.
type TrackedMessage interface {
	// GetMessage returns what to encode.
	GetMessage() any
	// HandleEncoding receives the size of the encoding.
	HandleEncoding(byteCount int)
	// HandleRelease runs once gRPC has written or discarded the encoding, and may not run if the connection
	// closes first. It must not block, because it runs on the connection's writer.
	HandleRelease()
}

// emptyTrailer has the capacity from which gRPC returns a buffer to its pool.
var emptyTrailer = make([]byte, 0, 2<<10)

// releaseNotifier is the pool of the empty buffer that ends the encoding of a TrackedMessage.
type releaseNotifier struct {
	mem.NopBufferPool
	message TrackedMessage
}

func (n releaseNotifier) Put(*[]byte) { n.message.HandleRelease() }

func (c codec) marshalTracked(message TrackedMessage) (mem.BufferSlice, error) {
	buffers, err := c.Marshal(message.GetMessage())
	if err != nil {
		return nil, err
	}
	message.HandleEncoding(buffers.Len())
	return append(buffers, mem.NewBuffer(&emptyTrailer, releaseNotifier{message: message})), nil
}
