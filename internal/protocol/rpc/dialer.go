package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"
)

const (
	// connectTimeout fails a dial before the kernel's 1 s retransmission, so that a new
	// attempt is under way soon after a partition heals.
	connectTimeout = 400 * time.Millisecond
	// HandshakeTimeout covers TLS and HTTP/2 set-up on a node that thousands of clients dial at once.
	HandshakeTimeout = 10 * time.Second
)

var (
	errConnectTimeout = fmt.Errorf("no TCP handshake within %s", connectTimeout)
	errNoAddress      = errors.New("the host has no IP address")
)

// Dialer opens a connection to address (host:port).
type Dialer = func(ctx context.Context, address string) (net.Conn, error)

// dialerOption lets a Pool find the dialer among its options, which gRPC keeps opaque.
type dialerOption struct {
	grpc.DialOption
	dial Dialer
}

// WithDialer is grpc.WithContextDialer, except that Pool.GetSocket sees the sockets of dial.
func WithDialer(dial Dialer) grpc.DialOption {
	return dialerOption{grpc.WithContextDialer(dial), dial}
}

// NewDialer returns a Dialer of TCP connections from source, or from any local address if source is nil.
// It tries a host's IP addresses in turn by itself, because net.Dialer can only be cancelled for all of them.
func NewDialer(source net.IP) Dialer {
	return func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
		defer cancel()
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		ipAddresses, err := defaultHostCache.resolveHost(ctx, cmp.Or(host, "localhost"))
		if err != nil {
			return nil, err
		}
		var failures []error
		for _, ipAddress := range defaultAddressOrder.sortIPAddresses(address, ipAddresses) {
			connection, err := dialIPAddress(ctx, source, net.JoinHostPort(ipAddress, port))
			if err == nil {
				limitHandshakeSilence(address, connection)
				return connection, nil
			}
			defaultAddressOrder.recordFailure(address, ipAddress)
			failures = append(failures, err)
		}
		return nil, selectDialError(failures)
	}
}

// selectDialError returns one of the failures of a host's addresses. Callers take a refusal to mean that
// the process is gone, so it is returned only if no address timed out.
func selectDialError(failures []error) error {
	for _, cause := range []error{errConnectTimeout, syscall.ECONNREFUSED} {
		if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, cause) }); index >= 0 {
			return failures[index]
		}
	}
	return cmp.Or(cmp.Or(failures...), errNoAddress)
}
