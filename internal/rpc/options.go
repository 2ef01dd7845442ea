package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	// MaxMessageBytes bounds one received message. Senders split by bytes well below it.
	MaxMessageBytes = 16 << 20
	// WindowBytes is the fixed flow-control window of a stream. A fixed window avoids the pings of
	// gRPC's bandwidth estimator, which double the packet count of a stream of small messages.
	WindowBytes = 4 << 20

	// maxNestedMessageCount exceeds the requests that a stream may leave unanswered, with their roots.
	maxNestedMessageCount = 1 << 18
	// connectTimeout abandons a TCP handshake before the kernel's 1 s retransmission, so that a new
	// attempt is under way soon after a partition heals.
	connectTimeout = 400 * time.Millisecond
	// handshakeTimeout covers TLS and HTTP/2 set-up on a node that thousands of clients dial at once.
	handshakeTimeout = 10 * time.Second
)

var errConnectTimeout = fmt.Errorf("no TCP handshake within %s", connectTimeout)

// NewDialOptions returns the options of every connection, in plaintext. Later options override them.
func NewDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(NewDialer(nil)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.3, MaxDelay: 200 * time.Millisecond},
			MinConnectTimeout: handshakeTimeout,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(WindowBytes),
		grpc.WithStaticConnWindowSize(4 * WindowBytes),
		grpc.WithDisableRetry(),
		grpc.WithDisableServiceConfig(),
		grpc.WithIdleTimeout(time.Minute),
	}
}

// NewServerOptions returns the options of a node's gRPC server.
func NewServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{maxNestedCount: maxNestedMessageCount}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(WindowBytes),
		grpc.StaticConnWindowSize(4 * WindowBytes),
		// Keepalive only frees the connections of vanished clients; failure detection uses heartbeats.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}
}

// NewDialer returns a function that opens TCP connections from source, or from any local address if
// source is nil. It gives up if the kernel has not completed the handshake after connectTimeout. A
// plain timeout would also discard connections that a busy process has yet to notice, and the
// redialling would keep it busy.
func NewDialer(source net.IP) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		dialer := net.Dialer{Timeout: handshakeTimeout, Control: func(_, _ string, socket syscall.RawConn) error {
			time.AfterFunc(connectTimeout, func() {
				if isConnecting(socket) {
					cancel(errConnectTimeout)
				}
			})
			return nil
		}}
		if source != nil {
			dialer.LocalAddr = &net.TCPAddr{IP: source}
		}
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil && errors.Is(context.Cause(ctx), errConnectTimeout) {
			return nil, fmt.Errorf("dial tcp %s: %w", address, errConnectTimeout)
		}
		return connection, err
	}
}

// IsLoopback reports whether address, a host with or without a port, names this machine only.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
