package rpc

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// heldNames maps a name to the channel until whose closing the resolver of these tests holds its answers.
var heldNames sync.Map

func holdAnswer(name string) {
	release, isHeld := heldNames.Load(name)
	if isHeld {
		<-release.(chan struct{})
	}
}

func TestRedialDoesNotWaitForASilentNameServer(t *testing.T) {
	t.Parallel()
	const host = "silent.test."
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	connection, err := NewDialer(nil)(t.Context(), net.JoinHostPort(host, port))
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	release := make(chan struct{})
	defer close(release)
	heldNames.Store(host, release)
	// The timeout is below the resolver's own, of 5 s.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	connection, err = NewDialer(nil)(ctx, net.JoinHostPort(host, port))
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}
