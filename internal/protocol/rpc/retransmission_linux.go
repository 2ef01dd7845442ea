package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMs is the socket option TCP_RTO_MAX_MS of Linux 6.15, and maxRetransmissionInterval its least value.
	tcpRTOMaxMs               = 44
	maxRetransmissionInterval = time.Second
	// unacknowledgedTimeout is about the kernel's default, which would otherwise shrink with the interval.
	unacknowledgedTimeout = 15 * time.Minute
)

// limitRetransmissionBackoff makes TCP resume within a second of the end of packet loss, or a few round trips on a
// long link. By default the interval between retransmissions doubles up to 2 minutes.
func limitRetransmissionBackoff(socket net.Conn) {
	raw := getRawSocket(socket)
	if raw == nil {
		return
	}
	interval := max(maxRetransmissionInterval, GetMinTimeout(socket))
	_ = raw.Control(func(descriptor uintptr) { // After a failure, the socket keeps the kernel's defaults.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMaxMs, int(interval.Milliseconds()))
	})
}
