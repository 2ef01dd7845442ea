package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/credentials"
)

// NewClientCredentials is credentials.NewTLS for a client that needs to know why a node refused its certificate. In TLS 1.3
// that alert follows the client's handshake, so its first write may find the connection reset already.
func NewClientCredentials(config *tls.Config) credentials.TransportCredentials {
	return alertCredentials{credentials.NewTLS(config)}
}

type alertCredentials struct {
	credentials.TransportCredentials
}

func (c alertCredentials) Clone() credentials.TransportCredentials {
	return alertCredentials{c.TransportCredentials.Clone()}
}

func (c alertCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	return &alertConnection{Conn: connection}, info, nil
}

type alertConnection struct {
	net.Conn
	// hasReceived is true once the node has sent data, and so has accepted the certificate.
	hasReceived atomic.Bool
}

func (c *alertConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.hasReceived.Store(true)
	}
	return byteCount, err
}

// Write returns the alert that preceded a reset in place of the reset. A read does not wait then, and repeats an alert
// that another goroutine has read.
func (c *alertConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	if c.hasReceived.Load() || !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		return byteCount, err
	}
	_, readErr := c.Conn.Read(make([]byte, 1))
	failure, isNetworkError := errors.AsType[*net.OpError](readErr)
	if isNetworkError && failure.Op == "remote error" {
		return byteCount, readErr
	}
	return byteCount, err
}
