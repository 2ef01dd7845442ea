package rpc

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/frame"
)

// channelHeader is the metadata entry in which a stream names its frame.Channel. It counts only on a framed connection.
const channelHeader = "rootdiff-channel"

var errHandlerReturned = status.Error(codes.Canceled, "the stream's handler has returned")

type (
	clientStreamKey struct{}
	serverStreamKey struct{}
)

func isFramedMethod(method string, hasResponseStream bool) bool {
	return hasResponseStream && (strings.HasPrefix(method, "/rootdiff.routed.") || strings.HasPrefix(method, "/rootdiff.peer."))
}

// IsFramed reports whether the server's stream with context ctx uses frames.
func IsFramed(ctx context.Context) bool { return ctx.Value(serverStreamKey{}) != nil }

func findFramedConnection(ctx context.Context) *frame.Connection {
	remote, found := peer.FromContext(ctx)
	if !found {
		return nil
	}
	return frame.FindConnection(remote.LocalAddr)
}

// framedStream is what both ends of a stream share. A sole request travels through gRPC, and all other messages in channel.
type framedStream struct {
	channel          *frame.Channel
	codec            codec
	hasRequestStream bool
	// prepareSend precedes each message, and convertSendError gives a failure of channel the form that gRPC's would have.
	prepareSend      func()
	convertSendError func(error) error
}

// sharedParts is the frame.Tracker of a TrackedMessage.
type sharedParts struct {
	message TrackedMessage
	buffers mem.BufferSlice
}

func (p *sharedParts) HandleQueued(byteCount int) { p.message.HandleEncoding(byteCount) }

func (p *sharedParts) HandleRelease() {
	p.buffers.Free()
	p.message.HandleRelease()
}

// sendMessage waits while earlier messages are queued, as gRPC's SendMsg does.
func (s *framedStream) sendMessage(message any) error {
	s.prepareSend()
	s.channel.WaitUntilWritable()
	if raw, isRaw := message.(Raw); isRaw {
		return s.convertSendError(s.channel.Send([][]byte{raw}, true))
	}
	tracked, isTracked := message.(TrackedMessage)
	if isTracked {
		message = tracked.GetMessage()
	}
	buffers, err := s.codec.Marshal(message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the message: %v", err)
	}
	parts := make([][]byte, 0, 8)
	for _, buffer := range buffers {
		parts = append(parts, buffer.ReadOnlyData())
	}
	if isTracked {
		return s.convertSendError(s.channel.SendShared(parts, &sharedParts{message: tracked, buffers: buffers}))
	}
	defer buffers.Free()
	return s.convertSendError(s.channel.Send(parts, true))
}

func (s *framedStream) receiveMessage(message any) error {
	if handler, isHandler := message.(MessageHandler); isHandler {
		return convertSizeError(s.channel.ReceiveEach(handler))
	}
	encoded, err := s.channel.Receive()
	if err != nil {
		return convertSizeError(err)
	}
	return convertDecodeError(s.codec.decodeOwned(encoded, message))
}

func convertSizeError(err error) error {
	if _, isTooLarge := errors.AsType[*frame.SizeError](err); isTooLarge {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return err
}

type framedClientStream struct {
	grpc.ClientStream
	framedStream
	ctx    context.Context
	cancel context.CancelFunc
}

func newClientInterceptor() grpc.StreamClientInterceptor {
	var lastChannelID atomic.Uint32
	return func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer,
		options ...grpc.CallOption) (grpc.ClientStream, error) {
		if !isFramedMethod(method, description.ServerStreams) {
			return open(ctx, description, connection, method, options...)
		}
		id := lastChannelID.Add(1)
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, channelHeader, strconv.FormatUint(uint64(id), 10)))
		stream, err := open(ctx, description, connection, method, options...)
		if err != nil {
			cancel()
			return nil, err
		}
		framed := findFramedConnection(stream.Context())
		if framed == nil {
			context.AfterFunc(stream.Context(), cancel)
			return stream, nil
		}
		channel, err := framed.OpenChannel(id)
		if err != nil {
			cancel()
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		s := &framedClientStream{ClientStream: stream, cancel: cancel, framedStream: framedStream{
			channel: channel, hasRequestStream: description.ClientStreams, prepareSend: func() {}, convertSendError: convertClientSendError,
		}}
		s.ctx = context.WithValue(stream.Context(), clientStreamKey{}, &s.framedStream)
		if s.hasRequestStream {
			_ = stream.CloseSend() // It never fails.
		}
		go s.waitForStatus(ctx)
		return s, nil
	}
}

// convertClientSendError returns io.EOF for a stream that has ended, whose receiver gets the reason.
func convertClientSendError(err error) error {
	if _, isTooLarge := errors.AsType[*frame.SizeError](err); isTooLarge || err == nil {
		return convertSizeError(err)
	}
	return io.EOF
}

// waitForStatus ends the channel with the stream. The status follows the server's last frame on their connection.
func (s *framedClientStream) waitForStatus(ctx context.Context) {
	defer s.cancel()
	err := s.ClientStream.RecvMsg(new(Raw))
	if err == nil {
		err = status.Error(codes.Internal, "the server sent a gRPC message on a stream that uses frames")
	}
	if code := status.Code(err); ctx.Err() != nil && (code == codes.Canceled || code == codes.DeadlineExceeded) {
		s.channel.Close(err)
	} else {
		s.channel.Finish(err)
	}
}

func (s *framedClientStream) Context() context.Context { return s.ctx }

func (s *framedClientStream) SendMsg(message any) error {
	if !s.hasRequestStream {
		return s.ClientStream.SendMsg(message)
	}
	return s.sendMessage(message)
}

func (s *framedClientStream) CloseSend() error {
	if !s.hasRequestStream {
		return s.ClientStream.CloseSend()
	}
	s.channel.CloseSend()
	return nil
}

// RecvMsg ends the stream with any error, as gRPC's does.
func (s *framedClientStream) RecvMsg(message any) error {
	err := s.receiveMessage(message)
	if err != nil {
		s.cancel()
	}
	return err
}

type framedServerStream struct {
	grpc.ServerStream
	framedStream
	ctx context.Context
	// headerOnce sends the header before the first message, for which a client's Header waits.
	headerOnce sync.Once
}

func newServerInterceptor(openAccount func(context.Context, string) frame.Account) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		ctx := stream.Context()
		connection, names := findFramedConnection(ctx), metadata.ValueFromIncomingContext(ctx, channelHeader)
		if connection == nil || len(names) == 0 {
			return handler(service, stream)
		}
		id, err := strconv.ParseUint(names[len(names)-1], 10, 32)
		if err != nil || !isFramedMethod(info.FullMethod, info.IsServerStream) {
			return status.Errorf(codes.InvalidArgument, "method %s cannot use the channel %.20q", info.FullMethod, names[len(names)-1])
		}
		if info.IsClientStream {
			if err := receiveEnd(ctx); err != nil {
				return err
			}
		}
		var account frame.Account
		if openAccount != nil {
			account = openAccount(ctx, info.FullMethod)
		}
		channel, err := connection.AcceptChannel(uint32(id), account)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		s := &framedServerStream{ServerStream: stream}
		s.framedStream = framedStream{channel: channel, codec: codec{maxNestedCount: maxNestedMessageCount}, hasRequestStream: info.IsClientStream,
			prepareSend: s.sendFirstHeader, convertSendError: convertServerSendError}
		s.ctx = context.WithValue(ctx, serverStreamKey{}, &s.framedStream)
		defer context.AfterFunc(ctx, func() { channel.Close(status.FromContextError(ctx.Err()).Err()) })()
		defer channel.Drain(errHandlerReturned)
		if !info.IsClientStream {
			channel.RefuseMessages(status.Errorf(codes.Internal, "method %s has one request", info.FullMethod))
		}
		return handler(service, s)
	}
}

func convertServerSendError(err error) error {
	err = convertSizeError(err)
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}

func (s *framedServerStream) sendFirstHeader() {
	s.headerOnce.Do(func() { _ = s.ServerStream.SendHeader(nil) }) // It fails only if the stream has ended.
}

func (s *framedServerStream) SendHeader(header metadata.MD) error {
	s.headerOnce.Do(func() {})
	return s.ServerStream.SendHeader(header)
}

func (s *framedServerStream) Context() context.Context { return s.ctx }

func (s *framedServerStream) SendMsg(message any) error { return s.sendMessage(message) }

func (s *framedServerStream) RecvMsg(message any) error {
	if !s.hasRequestStream {
		return s.ServerStream.RecvMsg(message)
	}
	return s.receiveMessage(message)
}
