package rpc

import (
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getMinRoundTripTime(socket syscall.RawConn) (roundTripTime time.Duration) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Min_rtt != math.MaxUint32 { // The value before the first sample.
			roundTripTime = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTripTime
}

func getUnacknowledgedTime(socket syscall.RawConn) (silence time.Duration) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		// While the peer's receive window is closed, probes take the place of data. One may be in flight, or go unanswered
		// because the peer limits the rate of its answers.
		if err == nil && (info.Unacked > 0 && info.Retransmits > 0 || info.Probes > 1) {
			silence = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return silence
}

func isDelivering(socket syscall.RawConn) (hasProgress bool) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		hasProgress = err == nil && info.Unacked > 0 && info.Retransmits < 2 && time.Duration(info.Last_ack_recv)*time.Millisecond < time.Second
	})
	return hasProgress
}

func getSendBacklog(socket syscall.RawConn, minInFlightBytes uint64) (backlogBytes uint64) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		inFlightBytes := info.Bytes_sent - min(info.Bytes_sent, info.Bytes_retrans+info.Bytes_acked)
		if info.Notsent_bytes > 0 || inFlightBytes >= minInFlightBytes {
			backlogBytes = uint64(info.Notsent_bytes) + inFlightBytes
		}
	})
	return backlogBytes
}

func hasReceivedWithin(socket syscall.RawConn, period time.Duration) (hasReceived bool) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		hasReceived = err == nil && info.Bytes_received > 0 && time.Duration(info.Last_data_recv)*time.Millisecond < period
	})
	return hasReceived
}

func getAcknowledgedBytes(socket syscall.RawConn) (byteCount uint64) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			// While a lost segment is repeated, later ones are acknowledged only selectively.
			byteCount = info.Bytes_acked + uint64(info.Sacked)*uint64(info.Snd_mss)
		}
	})
	return byteCount
}
