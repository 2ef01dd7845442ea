package rpc

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialerGivesUpOnlyOnAnIncompleteHandshake(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	listenerSocket, err := listener.SyscallConn()
	require.NoError(t, err)
	// With a backlog of 0, Linux completes one handshake and ignores further ones.
	require.NoError(t, listenerSocket.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) }))
	require.NoError(t, err)

	dial := NewDialer(nil)
	connection, err := dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.False(t, isConnecting(socket))

	_, err = dial(t.Context(), listener.Addr().String())
	require.ErrorIs(t, err, errConnectTimeout)
}

func TestPoolSeesUnreadBytesOnlyUntilTheyAreRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, connection := listener.Addr().String(), &pooledConnection{}
	pool := &Pool{connections: map[string]*pooledConnection{address: connection}}
	require.False(t, pool.HasUnreadBytes(address))
	socket, err := connection.dialSocket(t.Context(), address)
	require.NoError(t, err)
	defer socket.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	require.False(t, pool.HasUnreadBytes(address))

	_, err = server.Write([]byte("ab"))
	require.NoError(t, err)
	require.NoError(t, server.Close())
	for _, expected := range []bool{true, false} {
		_, err = socket.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, expected, pool.HasUnreadBytes(address))
	}
}
