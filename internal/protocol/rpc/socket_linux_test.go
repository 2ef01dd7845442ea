package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// startUnresponsiveListener returns a listener that ignores handshakes, and the connection that fills its backlog.
func startUnresponsiveListener(t *testing.T) (*net.TCPListener, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	listenerSocket, err := listener.SyscallConn()
	require.NoError(t, err)
	// With a backlog of 0, Linux completes one handshake and ignores further ones.
	require.NoError(t, listenerSocket.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) }))
	require.NoError(t, err)
	connection, err := NewDialer(nil)(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return listener, connection
}

func TestDialerGivesUpOnlyOnAnIncompleteHandshake(t *testing.T) {
	listener, connection := startUnresponsiveListener(t)
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.False(t, isConnecting(socket))

	_, err = NewDialer(nil)(t.Context(), listener.Addr().String())
	require.ErrorIs(t, err, errConnectTimeout)
}

func TestDialerTakesTheConnectionOfAnOverdueHandshake(t *testing.T) {
	listener, _ := startUnresponsiveListener(t)
	acceptConnection := func() net.Conn {
		connection, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	_, err := NewDialer(nil)(t.Context(), listener.Addr().String())
	require.ErrorIs(t, err, errConnectTimeout)

	// The backlog now has room for the kernel's retransmission of that handshake.
	require.NoError(t, listener.SetDeadline(time.Now().Add(HandshakeTimeout)))
	acceptConnection()
	expected := acceptConnection().RemoteAddr()
	backlogConnection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer backlogConnection.Close()
	connection, err := NewDialer(nil)(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, expected.String(), connection.LocalAddr().String())
}

// Handshakes outlive their tests and read net.DefaultResolver, so it is replaced before the first.
func init() { installResolver([4]byte{127, 0, 0, 1}, [4]byte{127, 0, 0, 2}) }

// installResolver makes every name resolve to ipAddresses, in memory.
func installResolver(ipAddresses ...[4]byte) {
	const lengthBytes = 2
	answerQuery := func(server net.Conn) {
		defer server.Close()
		var message dnsmessage.Message
		query := make([]byte, 512)
		if size, err := server.Read(query); err != nil || message.Unpack(query[lengthBytes:size]) != nil {
			return
		}
		holdAnswer(message.Questions[0].Name.String())
		message.Response, message.Authoritative = true, true
		if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
			for _, ipAddress := range ipAddresses {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: ipAddress}})
			}
		}
		if answer, err := message.Pack(); err == nil {
			_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
		}
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server)
		return client, nil
	}}
}

func TestDialerTriesTheNextAddressOfAHost(t *testing.T) {
	unresponsiveListener, _ := startUnresponsiveListener(t)
	unresponsive := unresponsiveListener.Addr().(*net.TCPAddr)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: unresponsive.Port})
	require.NoError(t, err)
	defer listener.Close()

	connection, err := NewDialer(nil)(t.Context(), fmt.Sprint("nodes.test.:", unresponsive.Port))
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, listener.Addr().String(), connection.RemoteAddr().String())

	require.NoError(t, listener.Close())
	_, err = NewDialer(nil)(t.Context(), fmt.Sprint("nodes.test.:", unresponsive.Port))
	require.ErrorIs(t, err, errConnectTimeout, "a refusal at one address does not prove that the process is gone")
}

// unreadSocket leaves its data in the kernel, like a process that is short of CPU.
type unreadSocket struct {
	*net.TCPConn
	resume <-chan struct{}
}

func (s unreadSocket) Read(buffer []byte) (int, error) {
	<-s.resume
	return s.TCPConn.Read(buffer)
}

func TestPoolSeesUnreadBytesOfACustomDialer(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	pool := NewPool(WithDialer(func(context.Context, string) (net.Conn, error) {
		socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		return unreadSocket{socket, t.Context().Done()}, err
	}))
	t.Cleanup(pool.Close)
	connection, err := pool.Get("node")
	require.NoError(t, err)
	connection.Connect()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.False(t, HasUnreadBytes(pool.GetSocket("node")))

	_, err = server.Write([]byte("a"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return HasUnreadBytes(pool.GetSocket("node")) }, HandshakeTimeout, time.Millisecond)
}

func TestPoolSeesUnreadBytesOnlyUntilTheyAreRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, connection := listener.Addr().String(), &pooledConnection{dial: NewDialer(nil)}
	pool := &Pool{connections: map[string]*pooledConnection{address: connection}}
	require.False(t, HasUnreadBytes(pool.GetSocket(address)))
	socket, err := connection.dialSocket(t.Context(), address)
	require.NoError(t, err)
	defer socket.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	require.False(t, HasUnreadBytes(pool.GetSocket(address)))

	_, err = server.Write([]byte("ab"))
	require.NoError(t, err)
	require.NoError(t, server.Close())
	for _, expected := range []bool{true, false} {
		_, err = socket.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, expected, HasUnreadBytes(pool.GetSocket(address)))
	}
}
