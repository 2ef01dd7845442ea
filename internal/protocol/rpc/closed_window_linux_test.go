package rpc

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// losePeerWithClosedWindow returns a socket whose peer stopped reading, answered probeCount probes, and now drops every packet.
func losePeerWithClosedWindow(t *testing.T, probeCount uint8, configure func(net.Conn)) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = receiver.Close() })
	sender, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	configure(sender)
	go func() { _, _ = sender.Write(make([]byte, 32<<20)) }()
	require.Eventually(t, func() (isProbing bool) {
		assert.NoError(t, getRawSocket(sender).Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isProbing = err == nil && info.Unacked == 0 && info.Backoff >= probeCount
		}))
		return isProbing
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, getRawSocket(receiver).Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	return sender
}

func TestLostPeerWithClosedWindowIsUnacknowledged(t *testing.T) {
	t.Parallel()
	sender := losePeerWithClosedWindow(t, 1, func(net.Conn) {})
	require.Eventually(t, func() bool { return GetUnacknowledgedTime(sender) > 0 }, time.Minute, 10*time.Millisecond)
}

func TestPeerThatIsLostAfterLongBackPressureIsFoundPromptly(t *testing.T) {
	t.Parallel()
	// With TCP's default backoff, the next two probes would take 19 s.
	sender := losePeerWithClosedWindow(t, 5, limitRetransmissionBackoff)
	var violation error
	for deadline := time.Now().Add(6 * time.Second); violation == nil; time.Sleep(10 * time.Millisecond) {
		isOverdue := time.Now().After(deadline)
		if GetUnacknowledgedTime(sender) > 0 {
			break
		}
		if isOverdue {
			violation = errors.New("the peer is not found lost after 6 s")
		}
	}
	_, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms")
	if err == nil {
		require.NoError(t, violation)
		return
	}
	// Before Linux 6.15 a socket cannot limit the backoff.
	knownbug.ExpectRace(t, "connectors-5", violation)
}
