package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const echoMethod = "/rootdiff.routed.test.Echo/Stream"

var echoDescription = &grpc.StreamDesc{StreamName: "Stream", ServerStreams: true, ClientStreams: true}

func startEchoServer(t testing.TB, isFramed bool, handle func(grpc.ServerStream) error) (address string) {
	options, description := NewServerOptions(), *echoDescription
	if isFramed {
		options = append(options, NewFramedServerOptions(nil, nil)...)
	}
	description.Handler = func(_ any, stream grpc.ServerStream) error { return handle(stream) }
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "rootdiff.routed.test.Echo", Streams: []grpc.StreamDesc{description}}, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func openEchoStream(ctx context.Context, t testing.TB, address string, isFramed bool) grpc.ClientStream {
	options := NewDialOptions()
	if isFramed {
		options = NewFramedDialOptions()
	}
	connection, err := grpc.NewClient("passthrough:///"+address, options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	stream, err := connection.NewStream(ctx, echoDescription, echoMethod)
	require.NoError(t, err)
	return stream
}

// forEachPair runs test with frames, and with gRPC alone because either end lacks them.
func forEachPair(t *testing.T, handle func(grpc.ServerStream) error, test func(*testing.T, grpc.ClientStream, context.CancelFunc)) {
	for _, pair := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("client=%t,server=%t", pair[0], pair[1]), func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			address := startEchoServer(t, pair[1], func(stream grpc.ServerStream) error {
				if IsFramed(stream.Context()) != (pair[0] && pair[1]) {
					return errors.New("the stream has the wrong protocol")
				}
				return handle(stream)
			})
			test(t, openEchoStream(ctx, t, address, pair[0]), cancel)
		})
	}
}

func TestStatusFollowsEveryMessage(t *testing.T) {
	const messageCount = 40
	getMessage := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index*index*300) }
	forEachPair(t, func(stream grpc.ServerStream) error {
		var messages []Raw
		err := ReceiveEach(stream, func(message []byte) error {
			messages = append(messages, bytes.Clone(message))
			return nil
		})
		for _, message := range messages {
			err = errors.Join(err, stream.SendMsg(message))
		}
		return status.Error(codes.Aborted, err.Error())
	}, func(t *testing.T, stream grpc.ClientStream, _ context.CancelFunc) {
		for index := range messageCount {
			require.NoError(t, stream.SendMsg(Raw(getMessage(index))))
		}
		require.NoError(t, stream.CloseSend())
		header, err := stream.Header()
		require.NoError(t, err)
		require.NotNil(t, header)
		var message Raw
		for index := range messageCount {
			require.NoError(t, stream.RecvMsg(&message))
			require.True(t, bytes.Equal(getMessage(index), message))
		}
		require.EqualError(t, stream.RecvMsg(&message), status.Error(codes.Aborted, io.EOF.Error()).Error())
	})
}

func TestSenderReportsAStalledReceiverAndItsRecovery(t *testing.T) {
	const messageCount = 2 * WindowBytes >> 15
	stalls := make(chan struct{})
	forEachPair(t, func(stream grpc.ServerStream) error {
		isWritable := make(chan struct{}, 1)
		sender, buffer := NewSender(stream, func() { isWritable <- struct{}{} }), make([]byte, 1<<15)
		for index := range messageCount {
			buffer[0] = byte(index)
			if err := sender.Enqueue(buffer[:1], buffer[1:]); err != nil {
				return err
			}
		}
		sender.Flush()
		if sender.IsWritable() || sender.GetUnsentBytes() < WindowBytes/2 {
			return errors.New("the sender is writable beyond the window")
		}
		stalls <- struct{}{}
		<-isWritable
		if err := sender.Send([]byte("last")); err != nil {
			return err
		}
		<-stream.Context().Done()
		return nil
	}, func(t *testing.T, stream grpc.ClientStream, _ context.CancelFunc) {
		<-stalls
		index := 0
		require.Equal(t, io.ErrClosedPipe, ReceiveEach(stream, func(message []byte) error {
			if index == messageCount && string(message) == "last" {
				return io.ErrClosedPipe
			} else if len(message) != 1<<15 || message[0] != byte(index) {
				return fmt.Errorf("message %d is wrong", index)
			}
			index++
			return nil
		}))
	})
}

func TestCancellationEndsBothReceivers(t *testing.T) {
	results := make(chan error, 1)
	forEachPair(t, func(stream grpc.ServerStream) error {
		sender := NewSender(stream, nil)
		results <- ReceiveEach(stream, func(message []byte) error { return sender.Send(message) })
		<-stream.Context().Done()
		return nil
	}, func(t *testing.T, stream grpc.ClientStream, cancel context.CancelFunc) {
		require.NoError(t, NewSender(stream, nil).Send(nil))
		err := ReceiveEach(stream, func([]byte) error { cancel(); return nil })
		require.Equal(t, codes.Canceled, status.Code(err))
		require.Equal(t, codes.Canceled, status.Code(<-results))
		require.ErrorIs(t, stream.SendMsg(Raw{}), io.EOF)
	})
}
