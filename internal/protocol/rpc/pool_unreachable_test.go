package rpc

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test dials in place of gRPC, whose state thus stays as it is just after a failed dial.
func TestFailedDialIsKnownBeforeTheChannelStateChanges(t *testing.T) {
	pool := NewPool()
	defer pool.Close()
	connection, err := pool.Get("node")
	require.NoError(t, err)
	pooled := pool.connections["node"]
	pooled.dial = func(context.Context, string) (net.Conn, error) {
		require.False(t, pool.IsUnreachable("node", connection), "calls may wait for this dial")
		return nil, syscall.EHOSTUNREACH
	}
	for range 2 {
		_, err = pooled.dialSocket(t.Context(), "node")
		require.ErrorIs(t, err, syscall.EHOSTUNREACH)
		require.True(t, pool.IsUnreachable("node", connection))
	}
}
