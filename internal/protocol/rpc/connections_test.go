package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitConnections(t *testing.T) {
	const maxCount = 3
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var refusalCount atomic.Int32
	limited, accepted := LimitConnections(listener, maxCount, 0, func() { refusalCount.Add(1) }), make(chan net.Conn)
	go func() {
		for connection, err := limited.Accept(); err == nil; connection, err = limited.Accept() {
			accepted <- connection
		}
	}()
	dialListener := func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	var open []net.Conn
	for round := range int32(2 * maxCount) {
		for len(open) < maxCount {
			dialListener()
			open = append(open, <-accepted)
		}
		_, err = dialListener().Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, round+1, refusalCount.Load())
		require.NoError(t, open[0].Close())
		open = open[1:]
	}
}
