package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/credentials"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// NewClientCredentials is credentials.NewTLS for a client that needs to know why a node refused its certificate. In TLS 1.3
// that alert follows the client's handshake, so its first write may find the connection reset already.
func NewClientCredentials(config *tls.Config) credentials.TransportCredentials {
	return NewReloadingCredentials(func() *tls.Config { return config })
}

// NewReloadingCredentials is NewClientCredentials with the result of getConfig for each handshake.
func NewReloadingCredentials(getConfig func() *tls.Config) credentials.TransportCredentials {
	return alertCredentials{credentials.NewTLS(getConfig()), getConfig}
}

var certificateAlertPattern = regexp.MustCompile(`remote error: tls: [a-z ]*certificate`)

// IsCertificateRefusal reports whether a node has refused this client's certificate. gRPC reports that only in the text of unavailable.
func IsCertificateRefusal(err error) bool {
	return errors.Is(err, apierror.Unavailable) && certificateAlertPattern.MatchString(err.Error())
}

// IsUnknownAuthority is IsCertificateRefusal for a node whose CA this client does not trust.
func IsUnknownAuthority(err error) bool {
	return errors.Is(err, apierror.Unavailable) && strings.Contains(err.Error(), "x509: certificate signed by unknown authority")
}

type alertCredentials struct {
	credentials.TransportCredentials
	getConfig func() *tls.Config
}

func (c alertCredentials) Clone() credentials.TransportCredentials { return c }

func (c alertCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := credentials.NewTLS(c.getConfig()).ClientHandshake(ctx, authority, socket)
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
