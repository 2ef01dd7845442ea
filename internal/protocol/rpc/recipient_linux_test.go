package rpc

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func serveAsRecipient(t *testing.T, listener net.Listener, recipient Recipient) {
	server := grpc.NewServer(append(NewServerOptions(),
		grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
			return ctx, recipient.CheckHeaders(call.Header)
		}),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(Raw{}) }))...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
}

// Every name resolves to 127.0.0.1 and then 127.0.0.2.
func TestCallsReachTheirNodeAtTheSecondIPAddress(t *testing.T) {
	clusterID, otherClusterID := []byte("0123456789abcdef"), []byte("fedcba9876543210")
	for name, serveFirst := range map[string]func(*testing.T, net.Listener){
		"OtherNode":    func(t *testing.T, l net.Listener) { serveAsRecipient(t, l, Recipient{clusterID, 1, "other:1"}) },
		"OtherCluster": func(t *testing.T, l net.Listener) { serveAsRecipient(t, l, Recipient{otherClusterID, 2, "other:1"}) },
		"EmptyNode":    func(t *testing.T, l net.Listener) { serveAsRecipient(t, l, Recipient{Address: "other:1"}) },
		"Paused":       func(*testing.T, net.Listener) {},
		"OtherProtocol": func(_ *testing.T, l net.Listener) {
			go func() {
				for connection, err := l.Accept(); err == nil; connection, err = l.Accept() {
					_ = connection.Close()
				}
			}()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer first.Close()
			port := first.Addr().(*net.TCPAddr).Port
			second, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: port})
			require.NoError(t, err)
			address := fmt.Sprint("node2.test.:", port)
			serveFirst(t, first)
			serveAsRecipient(t, second, Recipient{clusterID, 2, address})
			pool := NewPool()
			defer pool.Close()
			connection, err := pool.Get(address)
			require.NoError(t, err)
			callNode := func(nodeID uint32) error {
				return connection.Invoke(WithNodeID(WithClusterID(t.Context(), clusterID), nodeID), "/test/Call", Raw{}, new(Raw))
			}
			require.Eventually(t, func() bool { return callNode(2) == nil }, HandshakeTimeout-time.Second, 20*time.Millisecond)

			socket := pool.GetSocket(address)
			require.Equal(t, apierror.Unavailable, apierror.Convert(callNode(3)).Code)
			require.NoError(t, callNode(2))
			require.Same(t, socket, pool.GetSocket(address), "a caller with an old topology must not disturb the address's new owner")
		})
	}
}
