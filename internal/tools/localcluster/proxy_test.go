package localcluster

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectThroughProxy returns both ends of a connection that node 0 opened to node 1.
func connectThroughProxy(t *testing.T) (network *Network, caller, callee net.Conn) {
	network = newNetwork()
	t.Cleanup(network.close)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port, reservation, err := ReservePort()
	require.NoError(t, err)
	defer reservation.Close()
	require.NoError(t, network.addProxy(1, FormatAddress(port), listener.Addr().String()))
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: getSourceAddress(0).AsSlice()}}
	caller, err = dialer.Dial("tcp4", FormatAddress(port))
	require.NoError(t, err)
	callee, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = caller.Close(), callee.Close() })
	return network, caller, callee
}

func sendText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireSilence(t *testing.T, connection net.Conn) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestBlockStopsOneDirectionUntilHeal(t *testing.T) {
	network, caller, callee := connectThroughProxy(t)
	network.Block([]int{0}, []int{1})
	sendText(t, caller, "request")
	sendText(t, callee, "response")
	requireText(t, caller, "response")
	requireSilence(t, callee)
	network.Heal()
	requireText(t, callee, "request")
}

func TestPartitionLeavesOtherCallersConnected(t *testing.T) {
	network, caller, callee := connectThroughProxy(t)
	network.Partition([]int{Clients, 2}, []int{1})
	sendText(t, caller, "request")
	requireText(t, callee, "request")
}

func TestIsolationHidesClose(t *testing.T) {
	network, caller, callee := connectThroughProxy(t)
	network.Isolate(1)
	require.NoError(t, callee.Close())
	requireSilence(t, caller)
	network.Heal()
	require.NoError(t, caller.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err := caller.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestDelayHoldsBytes(t *testing.T) {
	network, caller, callee := connectThroughProxy(t)
	network.SetDelay(0, 50*time.Millisecond)
	start := time.Now()
	sendText(t, caller, "request")
	requireText(t, callee, "request")
	require.GreaterOrEqual(t, time.Since(start), 50*time.Millisecond)
}

func TestSourceAddressIdentifiesCaller(t *testing.T) {
	for index := range 2000 {
		require.Equal(t, index, identifyCaller(getSourceAddress(index)))
	}
}

func TestProxyRefusesConnectionsWhileItsNodeIsDown(t *testing.T) {
	_, caller, callee := connectThroughProxy(t)
	dialProxy := func() error {
		connection, err := net.Dial("tcp4", caller.RemoteAddr().String())
		if err == nil {
			_ = connection.Close()
		}
		return err
	}
	require.Eventually(t, func() bool { return errors.Is(dialProxy(), syscall.ECONNREFUSED) }, 10*time.Second, time.Millisecond)
	listener, err := net.Listen("tcp4", callee.LocalAddr().String())
	require.NoError(t, err)
	defer listener.Close()
	require.Eventually(t, func() bool { return dialProxy() == nil }, 10*time.Second, time.Millisecond)
}
