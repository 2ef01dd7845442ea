package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketDeliversOnlyWhileDataIsInFlightAndThePeerAnswers(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	require.False(t, IsDelivering(sender), "nothing is in flight")

	// The receiver's kernel drops large packets, and answers the small ones that follow.
	require.NoError(t, getRawSocket(receiver).Control(func(descriptor uintptr) {
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
			{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1000, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K},
			{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
		}
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
	}))
	_, err = sender.Write(make([]byte, 1400))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := sender.Write([]byte{0})
		return assert.NoError(t, err) && GetUnacknowledgedTime(sender) > 0 && !IsDelivering(sender)
	}, time.Minute, 20*time.Millisecond)
}
