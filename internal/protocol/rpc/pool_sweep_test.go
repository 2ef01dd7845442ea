package rpc

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/test/bufconn"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestLargePoolDropsOnlyIdleConnections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		pool := NewPool(grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		defer pool.Close()
		var connections []*grpc.ClientConn
		for index := range 3 * keptConnectionCount {
			connection, err := pool.Get(fmt.Sprint("node", index))
			require.NoError(t, err)
			connections = append(connections, connection)
		}
		busy, idle := connections[len(connections)-1], connections[len(connections)-2]
		time.Sleep(sweepInterval * 3 / 2)
		busy.Connect()
		require.Equal(t, connectivity.Idle, idle.GetState())
		time.Sleep(2 * sweepInterval)
		require.Equal(t, connectivity.Shutdown, idle.GetState())
		require.Equal(t, connectivity.Ready, busy.GetState())
	})
}
