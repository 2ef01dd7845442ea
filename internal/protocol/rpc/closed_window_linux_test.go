package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLostPeerWithClosedWindowIsUnacknowledged(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer receiver.Close()
	sender, err := listener.Accept()
	require.NoError(t, err)
	defer sender.Close()
	go func() { _, _ = sender.Write(make([]byte, 32<<20)) }()
	require.Eventually(t, func() (isProbing bool) {
		assert.NoError(t, getRawSocket(sender).Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isProbing = err == nil && info.Unacked == 0 && info.Backoff > 0
		}))
		return isProbing
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, getRawSocket(receiver).Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	require.Eventually(t, func() bool { return GetUnacknowledgedTime(sender) > 0 }, time.Minute, 10*time.Millisecond)
}
