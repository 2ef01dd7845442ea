package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

type recordedMessage struct {
	ctx                     context.Context
	isCancelled, isReleased atomic.Bool
}

func (m *recordedMessage) GetMessage() any             { return Raw("response") }
func (m *recordedMessage) GetContext() context.Context { return m.ctx }
func (m *recordedMessage) HandleEncoding(int)          {}
func (m *recordedMessage) HandleCancellation()         { m.isCancelled.Store(true) }
func (m *recordedMessage) HandleRelease()              { m.isReleased.Store(true) }

// hookedBuffer calls onRef when gRPC has accepted its message, just before it queues that.
type hookedBuffer struct {
	mem.SliceBuffer
	onRef func()
}

func (b hookedBuffer) Ref() { b.onRef() }

type hookedCodec struct {
	codec
	buffer hookedBuffer
}

func (c hookedCodec) Marshal(message any) (mem.BufferSlice, error) {
	buffers, err := c.codec.Marshal(message)
	return append(mem.BufferSlice{c.buffer}, buffers...), err
}

func TestTrackedMessageEndsIfItsCallIsCancelledDuringTheSend(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	message, sent := &recordedMessage{}, make(chan error, 1)
	cancelCall := func() {
		cancel()
		<-message.ctx.Done()
		time.Sleep(50 * time.Millisecond) // gRPC queues the end of the stream just after the cancellation.
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(hookedCodec{buffer: hookedBuffer{onRef: cancelCall}}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		message.ctx = stream.Context()
		sent <- stream.SendMsg(message)
		return nil
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), NewDialOptions()...)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/test/Send", grpc.WaitForReady(true))
	require.NoError(t, err)

	require.NoError(t, <-sent)
	require.True(t, message.isCancelled.Load())
}
