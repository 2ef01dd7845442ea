package admission

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// WrapRegistrar returns a registrar whose services count as transfers while they wait for their one request
// message. gRPC buffers a message before it reveals its size, so nothing can be reserved; a stalled one is
// estimated as the largest valid write.
func (b *Budget) WrapRegistrar(inner grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	return registrar{inner, b}
}

type registrar struct {
	inner  grpc.ServiceRegistrar
	budget *Budget
}

func (r registrar) RegisterService(description *grpc.ServiceDesc, service any) {
	wrapped := *description
	wrapped.Methods, wrapped.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		wrapped.Methods[index].Handler = func(service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(request any) error { return r.budget.receiveRequest(ctx, receive, request) }, interceptor)
		}
	}
	for index, method := range description.Streams {
		if !method.ClientStreams {
			wrapped.Streams[index].Handler = func(service any, stream grpc.ServerStream) error {
				return method.Handler(service, singleRequestStream{stream, r.budget})
			}
		}
	}
	r.inner.RegisterService(&wrapped, service)
}

func (b *Budget) receiveRequest(ctx context.Context, receive func(any) error, request any) error {
	account := b.OpenAccount(ctx, func() int { return wire.MaxBatchBytes })
	account.BeginTransfer(0)
	defer account.EndTransfer(0)
	return receive(request)
}

type singleRequestStream struct {
	grpc.ServerStream
	budget *Budget
}

func (s singleRequestStream) RecvMsg(request any) error {
	return s.budget.receiveRequest(s.Context(), s.ServerStream.RecvMsg, request)
}
