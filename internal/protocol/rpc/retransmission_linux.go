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
	// unacknowledgedTimeout replaces the kernel's default, which would shrink with the interval. It also overrides
	// keepalive, so it equals the time in which Go's keepalive detects a lost peer.
	unacknowledgedTimeout = 150 * time.Second
)

// limitRetransmissionBackoff makes TCP resume within a second of the end of packet loss. By default the interval
// between retransmissions doubles up to 2 minutes.
func limitRetransmissionBackoff(socket net.Conn) {
	setTCPDuration(socket, unix.TCP_USER_TIMEOUT, unacknowledgedTimeout)
	setTCPDuration(socket, tcpRTOMaxMs, maxRetransmissionInterval)
	// A long link needs a longer interval. The handshake's round trip does not prove one, since a lost packet adds a second.
	if GetMinTimeout(socket) > maxRetransmissionInterval {
		time.AfterFunc(HandshakeTimeout, func() { setTCPDuration(socket, tcpRTOMaxMs, max(maxRetransmissionInterval, GetMinTimeout(socket))) })
	}
}

// setTCPDuration sets an option in milliseconds. After a failure, socket keeps the kernel's default.
func setTCPDuration(socket net.Conn, option int, duration time.Duration) {
	raw := getRawSocket(socket)
	if raw == nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, int(duration.Milliseconds()))
	})
}
