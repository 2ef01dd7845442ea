package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/frame"
)

// framedCredentials puts a frame.Connection between gRPC and the result of each handshake.
type framedCredentials struct {
	credentials.TransportCredentials
}

func (c framedCredentials) Clone() credentials.TransportCredentials {
	return framedCredentials{c.TransportCredentials.Clone()}
}

func (c framedCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return startFraming(frame.Client, socket, func(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	})
}

func (c framedCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return startFraming(frame.Server, socket, c.TransportCredentials.ServerHandshake)
}

func startFraming(role frame.Role, socket net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error)) (_ net.Conn, info credentials.AuthInfo, _ error) {
	connection, err := frame.NewConnection(role, socket, func(socket net.Conn) (secured net.Conn, err error) {
		secured, info, err = handshake(socket)
		return secured, err
	})
	if err != nil {
		return nil, nil, err
	}
	return connection, info, nil
}

// WithCredentials is grpc.WithTransportCredentials for a connection whose streams may use frames.
func WithCredentials(transport credentials.TransportCredentials) grpc.DialOption {
	return grpc.WithTransportCredentials(framedCredentials{transport})
}

// NewFramedDialOptions returns NewDialOptions and options, for a connection whose streams use frames if the server has
// them. The interceptors among options see every message. With grpc.WithTransportCredentials the streams use gRPC alone.
func NewFramedDialOptions(options ...grpc.DialOption) []grpc.DialOption {
	// A frame.Connection has a read buffer.
	all := append(NewDialOptions(), WithCredentials(insecure.NewCredentials()), grpc.WithReadBufferSize(0))
	return append(append(all, options...), grpc.WithChainStreamInterceptor(newClientInterceptor()))
}

// NewFramedServerOptions returns the options that let a server's streams use frames. They follow NewServerOptions, and
// precede other interceptors. transport is nil for plaintext. openAccount, which may be nil or return nil, gets a stream's
// context and method.
func NewFramedServerOptions(transport credentials.TransportCredentials, openAccount func(context.Context, string) frame.Account) []grpc.ServerOption {
	if transport == nil {
		transport = insecure.NewCredentials()
	}
	return []grpc.ServerOption{grpc.Creds(framedCredentials{transport}), grpc.ReadBufferSize(0), grpc.ChainStreamInterceptor(newServerInterceptor(openAccount))}
}
