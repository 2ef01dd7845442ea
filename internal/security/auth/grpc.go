package auth

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	// PeerMethodPrefix begins the names of the methods that only nodes may call.
	PeerMethodPrefix = "/rootdiff.peer."
	// HealthMethodPrefix begins the names of the methods that need no credential.
	HealthMethodPrefix = "/grpc.health."
)

// NewServerOptions returns interceptors that authenticate every call but health checks, and that
// admit only nodes to the peer services. Other services authorize with GetPrincipal. A server has only one tap
// handle, so the caller's laterHandles run inside it, for the calls whose headers pass.
func (a *Authenticator) NewServerOptions(laterHandles ...tap.ServerInHandle) []grpc.ServerOption {
	handleHeaders := func(ctx context.Context, call *tap.Info) (context.Context, error) {
		ctx, err := a.checkHeaders(ctx, call)
		for index := 0; err == nil && index < len(laterHandles); index++ {
			ctx, err = laterHandles[index](ctx, call)
		}
		return ctx, err
	}
	return []grpc.ServerOption{grpc.InTapHandle(handleHeaders), grpc.ChainUnaryInterceptor(a.interceptCall), grpc.ChainStreamInterceptor(a.interceptStream)}
}

func getAuthorization(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ",")
}

func (a *Authenticator) authenticateMethod(ctx context.Context, method string) (context.Context, context.CancelFunc, error) {
	if strings.HasPrefix(method, HealthMethodPrefix) {
		return ctx, func() {}, nil
	}
	var connection *tls.ConnectionState
	if sender, ok := peer.FromContext(ctx); ok {
		if info, ok := sender.AuthInfo.(credentials.TLSInfo); ok {
			connection = &info.State
		}
	}
	authenticated, cancel, err := a.authenticate(ctx, getAuthorization(ctx), connection)
	if method == rootdiffv1.Replica_GetTopology_FullMethodName && errors.Is(err, ErrUnconfirmedTokens) {
		// Only the topology of the recovery stops a client from writing to lost nodes that still run. The principal has no rights.
		return WithPrincipal(ctx, Principal{IsToken: true}), func() {}, nil
	}
	if err == nil && strings.HasPrefix(method, PeerMethodPrefix) {
		err = GetPrincipal(authenticated).CheckRight(Peer)
		if err != nil {
			cancel()
		}
	}
	return authenticated, cancel, err
}

// checkHeaders refuses a call before gRPC buffers its request, which precedes a unary interceptor.
func (a *Authenticator) checkHeaders(ctx context.Context, info *tap.Info) (context.Context, error) {
	if a.CheckHeaders != nil {
		if _, err := a.CheckHeaders(ctx, info); err != nil {
			return ctx, err
		}
	}
	_, cancel, err := a.authenticateMethod(ctx, info.FullMethodName)
	if err == nil {
		cancel()
	} else {
		a.reportRefusal(err)
	}
	return ctx, err
}

func (a *Authenticator) interceptCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	ctx, cancel, err := a.authenticateMethod(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	defer cancel()
	response, err := handler(ctx, request)
	return response, ExplainCancellation(ctx, err)
}

func (a *Authenticator) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	ctx, cancel, err := a.authenticateMethod(stream.Context(), info.FullMethod)
	if err != nil {
		return err
	}
	defer cancel()
	authenticated := &authenticatedStream{stream, ctx}
	if getAuthorization(ctx) == "" {
		return handler(service, authenticated)
	}
	// A handler that is blocked in RecvMsg or SendMsg resumes only once the stream has ended, so a
	// revocation must not wait for it.
	result := make(chan error, 1)
	go func() { result <- handler(service, authenticated) }()
	select {
	case err = <-result:
	case <-ctx.Done():
		if authenticated.checkToken() == nil {
			err = <-result
		}
	}
	return cmp.Or(authenticated.checkToken(), err)
}

// ExplainCancellation returns the rejection of a request's token in place of err, if that cancelled ctx and err is
// unavailable. Any other error stands, since a write with outcome_unknown may still apply.
func ExplainCancellation(ctx context.Context, err error) error {
	if err == nil || apierror.Convert(err).Code != apierror.Unavailable {
		return err
	}
	if rejection, isRejected := errors.AsType[tokenRejectedError](context.Cause(ctx)); isRejected {
		return rejection.error
	}
	return err
}

// authenticatedStream carries the principal and fails once its token is revoked.
type authenticatedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s *authenticatedStream) Context() context.Context { return s.ctx }

// checkToken returns the reason that the stream's token is no longer accepted, or nil.
func (s *authenticatedStream) checkToken() error {
	if s.ctx.Err() == nil {
		return nil
	}
	if rejection, ok := errors.AsType[tokenRejectedError](context.Cause(s.ctx)); ok {
		return rejection.error
	}
	return nil
}

func (s *authenticatedStream) SendMsg(message any) error {
	if err := s.checkToken(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func (s *authenticatedStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	return cmp.Or(s.checkToken(), err)
}
