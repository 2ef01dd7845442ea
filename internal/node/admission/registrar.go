package admission

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// WrapRegistrar returns a registrar whose services count as transfers while they wait for their one request
// message. That is charged at the size in its header, and refused above maxRequestBytes. A write or a large one then stays
// reserved at its decoded size until its handler returns, unless its method begins with peerPrefix: the cluster's own work never yields.
// The decoded size of a range read counts in AdmitRangeRequest instead.
func (b *Budget) WrapRegistrar(inner grpc.ServiceRegistrar, maxRequestBytes int, peerPrefix string) grpc.ServiceRegistrar {
	return registrar{inner, b, maxRequestBytes, peerPrefix}
}

type registrar struct {
	inner           grpc.ServiceRegistrar
	budget          *Budget
	maxRequestBytes int
	peerPrefix      string
}

// receiveRequest calls reserve with the encoded size and the total memory of a write or of a large request, before it decodes that.
func (r registrar) receiveRequest(ctx context.Context, request any, reserve func(encodedBytes, byteCount int) error) error {
	var encoded rpc.EncodedRequest
	err := r.budget.receiveRequest(ctx, func(account *Account) (err error) {
		encoded, err = rpc.ReceiveRequest(ctx, streamUpload{account}, r.maxRequestBytes)
		return err
	})
	if err != nil {
		return err
	}
	return encoded.DecodeInto(request, func(decodedBytes int) error {
		byteCount := r.budget.GetRequestBytes(len(encoded), decodedBytes)
		method, _ := grpc.Method(ctx)
		if byteCount <= maxUntrackedMessageBytes && ctx.Value(uploadKey{}) == nil || strings.HasPrefix(method, r.peerPrefix) {
			return nil
		}
		return reserve(len(encoded), byteCount)
	})
}

func (r registrar) RegisterService(description *grpc.ServiceDesc, service any) {
	wrapped := *description
	wrapped.Methods, wrapped.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		wrapped.Methods[index].Handler = func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			var account *Account
			defer func() {
				if account != nil {
					account.Close()
				}
			}()
			return method.Handler(service, ctx, func(request any) error {
				return r.receiveRequest(ctx, request, func(_, byteCount int) error {
					account = r.budget.OpenAccount(ctx, nil)
					return account.ReserveRequest(ctx, GetPriority(byteCount), byteCount, 0) // It is in memory, so it must not wait.
				})
			}, interceptor)
		}
	}
	for index, method := range description.Streams {
		if !method.ClientStreams {
			wrapped.Streams[index].Handler = func(service any, stream grpc.ServerStream) error {
				account := r.budget.OpenAccount(stream.Context(), nil)
				defer account.Close()
				return method.Handler(service, singleRequestStream{stream, r, account})
			}
		}
	}
	r.inner.RegisterService(&wrapped, service)
}

// upload is the reservation of a call whose request message has not arrived.
type upload struct {
	account       *Account
	reservedBytes int
	end           func()
	// stop keeps the end of the call from starting a goroutine for end.
	stop func() bool
}

type uploadKey struct{}

// NewUploadHandle makes each call of methods reserve memory for its request message, or fail with overloaded, before
// gRPC reads that. Its size is not known yet, so the reservation is that of the largest value.
// Only a connection's first unfinished call reserves so much: a client may send the headers of a thousand
// small calls before their messages. Up to a sixteenth of the budget is granted even if it is full, because the
// charges of stalled readers can exceed their ceiling, and must not refuse a write.
func (b *Budget) NewUploadHandle(methods ...string) tap.ServerInHandle {
	const laterCallBytes = 4 << 10
	var busyConnections sync.Map
	var totalBytes atomic.Int64
	return func(ctx context.Context, call *tap.Info) (context.Context, error) {
		client, found := peer.FromContext(ctx)
		if !found || !slices.Contains(methods, call.FullMethodName) {
			return ctx, nil
		}
		u := &upload{reservedBytes: wire.MaxValueBytes}
		_, isBusy := busyConnections.LoadOrStore(client.Addr, nil)
		if isBusy {
			u.reservedBytes = laterCallBytes
		}
		u.account = b.OpenAccount(ctx, nil)
		u.end = sync.OnceFunc(func() {
			u.account.Close()
			totalBytes.Add(-int64(u.reservedBytes))
			if !isBusy {
				busyConnections.Delete(client.Addr)
			}
		})
		// This runs on the connection's reader, which must not wait.
		if totalBytes.Add(int64(u.reservedBytes)) <= b.config.LimitBytes/16 {
			u.account.Charge(u.reservedBytes)
		} else if err := u.account.Reserve(ctx, Interactive, u.reservedBytes, 0); err != nil {
			u.end()
			return ctx, err
		}
		u.stop = context.AfterFunc(ctx, u.end) // The handler may never run.
		return context.WithValue(ctx, uploadKey{}, u), nil
	}
}

// receiveRequest calls receive as an upload. An eviction ends only its call, so that the client knows that the request had no effect.
func (b *Budget) receiveRequest(ctx context.Context, receive func(*Account) error) (err error) {
	u, found := ctx.Value(uploadKey{}).(*upload)
	if found {
		defer u.stop()
		defer u.end()
	} else {
		u = &upload{account: b.OpenAccount(ctx, nil)}
	}
	isEvicted := u.account.RunUpload(func() { err = receive(u.account) }, func() { go rpc.EndCall(ctx, errUploadEvicted) })
	if isEvicted {
		return errUploadEvicted
	}
	return err
}

var errUploadEvicted = apierror.New(apierror.Overloaded, "the request message stalled while this node was short of memory")

type singleRequestStream struct {
	grpc.ServerStream
	registrar registrar
	// account holds the request as resident bytes, since a stream may wait or idle for any time. A range read cannot idle.
	account *Account
}

func (s singleRequestStream) RecvMsg(request any) error {
	return s.registrar.receiveRequest(s.Context(), request, func(encodedBytes, byteCount int) error {
		if _, isRangeRead := request.(*rootdiffv1.ReadRangesRequest); !isRangeRead {
			return s.account.ReserveResident(byteCount)
		}
		s.account.Charge(encodedBytes)
		return s.account.AdmitRangeRequest(byteCount)
	})
}

type requestAccountKey struct{}

func (s singleRequestStream) Context() context.Context {
	return context.WithValue(s.ServerStream.Context(), requestAccountKey{}, s.account)
}

// ReleaseRangeRequest calls Account.ReleaseRangeRequest for the gRPC request with context ctx, if any.
func ReleaseRangeRequest(ctx context.Context) {
	if account, found := ctx.Value(requestAccountKey{}).(*Account); found {
		account.ReleaseRangeRequest()
	}
}
