package rpc

import (
	"net"
	"syscall"
	"time"
)

// SilenceTick is the unit of a SilenceDetector's limits.
const SilenceTick = 100 * time.Millisecond

// SilenceDetector is the failure detector of every stream between peers, relays and clients. gRPC's keepalive and
// TCP's retransmission timers take far too long, so each sender has heartbeats and its receiver counts the ticks
// without a message. Counting ticks instead of time makes a pause of this process count as one.
type SilenceDetector struct{ TickCount int }

// Reset records a message.
func (d *SilenceDetector) Reset() { d.TickCount = 0 }

// CountTick reports whether the stream has been silent for limit ticks. Only then does it call getSocket, which may
// return nil. Bytes that wait in the kernel end the silence, and a long round trip raises the limit. After a
// late tick, messages may be waiting for a goroutine that has not run yet, so such a tick decides only at twice the limit.
func (d *SilenceDetector) CountTick(limit int, isLate bool, getSocket func() net.Conn) bool {
	d.TickCount++
	if d.TickCount < limit {
		return false
	}
	socket := getSocket()
	if HasUnreadBytes(socket) {
		d.Reset()
	}
	limit = max(limit, int(GetMinTimeout(socket)/SilenceTick))
	return d.TickCount >= 2*limit || d.TickCount >= limit && !isLate
}

// getRawSocket returns nil if socket is nil or has no file descriptor.
func getRawSocket(socket net.Conn) (raw syscall.RawConn) {
	if descriptor, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		raw, _ = descriptor.SyscallConn()
	}
	return raw
}

// HasUnreadBytes reports whether the kernel holds bytes of socket that this process has yet to read.
// In a process that is short of CPU they can wait for seconds, while its timers fire on time.
func HasUnreadBytes(socket net.Conn) bool {
	raw := getRawSocket(socket)
	return raw != nil && hasUnreadBytes(raw)
}

// HasReceivedWithin reports whether data arrived on socket during the last period. It is false if that is unknown, as outside Linux.
func HasReceivedWithin(socket net.Conn, period time.Duration) bool {
	raw := getRawSocket(socket)
	return raw != nil && hasReceivedWithin(raw, period)
}

// GetRoundTripTime returns the shortest round trip that the kernel has measured on socket, which neither load
// nor a partition can raise. It is 0 if it is unknown, as outside Linux.
func GetRoundTripTime(socket net.Conn) time.Duration {
	if raw := getRawSocket(socket); raw != nil {
		return getMinRoundTripTime(raw)
	}
	return 0
}

// GetUnacknowledgedTime returns for how long the kernel of socket's peer has acknowledged nothing, if data is waiting for that.
// It is 0 for a peer that only reads slowly, and if it is unknown, as outside Linux.
func GetUnacknowledgedTime(socket net.Conn) time.Duration {
	if raw := getRawSocket(socket); raw != nil {
		return getUnacknowledgedTime(raw)
	}
	return 0
}

// IsDelivering reports whether socket has data in flight that the network is carrying: the peer's kernel has answered
// within a second, and no segment has timed out twice. It is false if that is unknown, as outside Linux.
func IsDelivering(socket net.Conn) bool {
	raw := getRawSocket(socket)
	return raw != nil && isDelivering(raw)
}

// GetAcknowledgedBytes returns how many sent bytes the peer's kernel has received, or 0 if that is unknown, as outside Linux.
func GetAcknowledgedBytes(socket net.Conn) uint64 {
	raw := getRawSocket(socket)
	if raw == nil {
		return 0
	}
	return getAcknowledgedBytes(raw)
}

// GetSendBacklog returns the unacknowledged bytes of socket, if the kernel cannot send some yet or minInFlightBytes are on
// their way. It is 0 otherwise, and if that is unknown, as outside Linux.
func GetSendBacklog(socket net.Conn, minInFlightBytes uint64) uint64 {
	raw := getRawSocket(socket)
	if raw == nil {
		return 0
	}
	return getSendBacklog(raw, minInFlightBytes)
}

// GetMinTimeout returns the lower bound of a timeout on socket. The first response on a new connection takes
// four round trips: for TCP, TLS, HTTP/2 and the request.
func GetMinTimeout(socket net.Conn) time.Duration { return 5 * GetRoundTripTime(socket) }
