package admission

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// TrackResponse is an interceptor that counts the response of a unary call, such as a value of 1 MiB, until it is
// written. The response is not compressed, because gRPC would queue a copy that nothing tracks.
func (b *Budget) TrackResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	err := rpc.DisableResponseCompression(ctx)
	if err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	return b.OpenAccount(ctx, nil).TrackMessage(response, nil), nil
}

// NewResponseInterceptor counts every message of a stream until it is written, unless its method begins with peerPrefix.
// A handler may pass the result of its own Account.TrackMessage. Only rpc.NewFramedServerOptions may precede it.
func (b *Budget) NewResponseInterceptor(peerPrefix string) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if strings.HasPrefix(info.FullMethod, peerPrefix) || rpc.IsFramed(stream.Context()) {
			return handler(service, stream)
		}
		return handler(service, trackedStream{stream, b.OpenAccount(stream.Context(), nil)})
	}
}

type trackedStream struct {
	grpc.ServerStream
	account *Account
}

func (s trackedStream) SendMsg(message any) error {
	tracked, isTracked := message.(rpc.TrackedMessage)
	if !isTracked {
		tracked = s.account.TrackMessage(message, nil)
	}
	return rpc.SendTracked(s.ServerStream, tracked)
}
