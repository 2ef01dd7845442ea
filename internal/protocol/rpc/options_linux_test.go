package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
)

// Linux ends a connection whose receive window stays closed for TCP_USER_TIMEOUT.
func TestServerSocketOutlastsAReaderThatPausesForTheSendTimeout(t *testing.T) {
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, accepted := LimitConnections(tcpListener, 1, 0, func() {}), make(chan net.Conn, 1)
	server := grpc.NewServer(append(NewServerOptions(), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		sender, _ := peer.FromContext(stream.Context())
		accepted <- listener.FindConnection(sender.LocalAddr, sender.Addr)
		return stream.SendMsg(Raw{})
	}))...)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), NewDialOptions()...)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.Invoke(t.Context(), "/test/Call", Raw{}, new(Raw), grpc.WaitForReady(true)))

	socket, err := (<-accepted).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var timeoutMs int
	controlErr := socket.Control(func(descriptor uintptr) {
		timeoutMs, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	})
	require.NoError(t, controlErr)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Duration(timeoutMs)*time.Millisecond, 2*time.Minute)
}

// TCP_USER_TIMEOUT overrides keepalive, so a longer one would keep the socket of a lost peer.
func TestDialledSocketDetectsALostPeerAsFastAsKeepalive(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := NewDialer(nil)(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	getOption := func(option int) (value int) {
		require.NoError(t, getRawSocket(connection).Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option) }))
		require.NoError(t, err)
		return value
	}
	keepaliveSeconds := getOption(unix.TCP_KEEPIDLE) + getOption(unix.TCP_KEEPCNT)*getOption(unix.TCP_KEEPINTVL)
	require.Equal(t, 1000*keepaliveSeconds, getOption(unix.TCP_USER_TIMEOUT))
}
