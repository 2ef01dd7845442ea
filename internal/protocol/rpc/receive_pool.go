package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

const (
	// maxFrameBytes is the size of the HTTP/2 frames of a large message.
	maxFrameBytes = 16 << 10
	// maxSmallFrameBytes is the next smaller buffer size of gRPC's default pool.
	maxSmallFrameBytes = 4 << 10
)

// NewReceivePoolOption makes a server's connection readers yield the processor before each frame buffer that they
// allocate beyond thresholdBytes. A reader buffers up to WindowBytes for a stream without waiting for its handler, and
// only the handler can refuse a message. Hundreds of readers would otherwise fill the memory while their handlers
// wait in the run queue. No reader blocks, so the option has no effect on an idle processor.
func NewReceivePoolOption(thresholdBytes int64) grpc.ServerOption {
	return experimental.BufferPool(&receivePool{thresholdBytes: thresholdBytes, yield: runtime.Gosched})
}

// receivePool implements mem.BufferPool. It leaves all buffers but those of large frames to gRPC's default pool.
type receivePool struct {
	thresholdBytes int64
	yield          func()
	frames         sync.Pool
	// allocatedBytes counts a frame buffer until its garbage collection, since gRPC does not Put the unread ones of a stream.
	allocatedBytes atomic.Int64
}

func (p *receivePool) Get(length int) *[]byte {
	if length <= maxSmallFrameBytes || length > maxFrameBytes {
		return mem.DefaultBufferPool().Get(length)
	}
	if buffer, isPooled := p.frames.Get().(*[]byte); isPooled {
		*buffer = (*buffer)[:length]
		clear(*buffer)
		return buffer
	}
	if p.allocatedBytes.Load() >= p.thresholdBytes {
		p.yield()
	}
	frame := new([maxFrameBytes]byte)
	p.allocatedBytes.Add(maxFrameBytes)
	runtime.AddCleanup(frame, func(total *atomic.Int64) { total.Add(-maxFrameBytes) }, &p.allocatedBytes)
	return new(frame[:length])
}

func (p *receivePool) Put(buffer *[]byte) {
	if cap(*buffer) == maxFrameBytes {
		p.frames.Put(buffer)
		return
	}
	mem.DefaultBufferPool().Put(buffer)
}
