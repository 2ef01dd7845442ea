package placement

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// This file applies the fence to the gRPC calls between nodes.

// recoveryEpochHeader has the caller's recovery epoch, a space and its advertised address.
const recoveryEpochHeader = "rootdiff-recovery"

var errEpochEnded = apierror.New(apierror.Unavailable, "the node has entered a new recovery epoch")

// isFencedMethod exempts the calls of a node that has no epoch yet, and those that establish one.
func isFencedMethod(method string) bool {
	switch method {
	case peerpb.Placement_Identify_FullMethodName, peerpb.Placement_Join_FullMethodName,
		peerpb.Placement_ExchangeFence_FullMethodName, peerpb.Placement_InspectNode_FullMethodName:
		return false
	}
	return strings.HasPrefix(method, auth.PeerMethodPrefix)
}

func (a *Agent) nameRecoveryEpoch(parent context.Context) (ctx, lifetime context.Context) {
	epoch, lifetime := a.GetRecoveryEpoch()
	return metadata.AppendToOutgoingContext(parent, recoveryEpochHeader, strconv.FormatUint(epoch, 10)+" "+a.config.GRPCAddress), lifetime
}

// checkCallerEpoch takes a call without the header for one of epoch 0.
func (a *Agent) checkCallerEpoch(ctx context.Context) (lifetime context.Context, _ error) {
	_, lifetime = a.GetRecoveryEpoch()
	digits, address, _ := strings.Cut(strings.Join(metadata.ValueFromIncomingContext(ctx, recoveryEpochHeader), ""), " ")
	epoch, _ := strconv.ParseUint(digits, 10, 64)
	return lifetime, a.CheckRecoveryEpoch(epoch, address)
}

// replaceAfterEpoch returns errEpochEnded in place of a success after the end of lifetime.
func replaceAfterEpoch(lifetime context.Context, err error) error {
	if err == nil && lifetime.Err() != nil {
		return errEpochEnded
	}
	return err
}

// NewFenceDialOptions returns the options of every connection to a peer. The agent adds them to its own.
func (a *Agent) NewFenceDialOptions() []grpc.DialOption {
	interceptCall := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if !isFencedMethod(method) {
			return invoke(ctx, method, request, response, connection, options...)
		}
		ctx, lifetime := a.nameRecoveryEpoch(ctx)
		return replaceAfterEpoch(lifetime, invoke(ctx, method, request, response, connection, options...))
	}
	interceptStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if !isFencedMethod(method) {
			return open(ctx, description, connection, method, options...)
		}
		ctx, lifetime := a.nameRecoveryEpoch(ctx)
		ctx, cancel := context.WithCancel(ctx)
		stream, err := open(ctx, description, connection, method, options...)
		if err != nil {
			cancel()
			return nil, err
		}
		stopWatching := context.AfterFunc(lifetime, cancel)
		context.AfterFunc(stream.Context(), func() {
			stopWatching()
			cancel()
		})
		return stream, nil
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptCall), grpc.WithChainStreamInterceptor(interceptStream)}
}

// NewFenceServerOptions returns interceptors that must follow authentication.
func (a *Agent) NewFenceServerOptions() []grpc.ServerOption {
	interceptCall := func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if !isFencedMethod(call.FullMethod) {
			return handler(ctx, request)
		}
		lifetime, err := a.checkCallerEpoch(ctx)
		if err != nil {
			return nil, err
		}
		response, err := handler(ctx, request)
		return response, replaceAfterEpoch(lifetime, err)
	}
	interceptStream := func(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if !isFencedMethod(call.FullMethod) {
			return handler(service, stream)
		}
		lifetime, err := a.checkCallerEpoch(stream.Context())
		if err != nil {
			return err
		}
		// Only the return of the interceptor ends a stream whose handler is blocked in it.
		result := make(chan error, 1)
		go func() { result <- handler(service, stream) }()
		select {
		case err := <-result:
			return err
		case <-lifetime.Done():
			return errEpochEnded
		}
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(interceptCall), grpc.ChainStreamInterceptor(interceptStream)}
}
