package transport

import (
	"sync/atomic"
	"time"
)

// deliveryTicks is how long a Bulk session must have carried bytes without a pause to count as delivering, and how
// long it still counts after that. A session whose packets are all lost also looks busy, until its second retransmission.
const deliveryTicks = 10

// largeBatchBytes is Ethernet's MTU.
const largeBatchBytes = 1500

// BulkStatus tells a slow Bulk link from one whose packets are lost. It is zero where the kernel does not report that.
type BulkStatus struct {
	// IsDelivering is true if the network has lately been busy with the link's bytes.
	IsDelivering bool
	// StallTime is how long the link has waited for an acknowledgement, if the kernel is retransmitting.
	StallTime time.Duration
}

// bulkMeter is written by a link's supervisor, its connection attempts and its session's writer.
type bulkMeter struct {
	deliveredAt, largeBatchSentAt atomic.Pointer[time.Time]
	stall                         atomic.Pointer[bulkStall]
	// handshakeConnection is the newest TCP connection while its handshake runs, or nil.
	handshakeConnection atomic.Pointer[peerConnection]
	// busyTicks and waitingTicks count the consecutive ticks with bytes under way, and without an acknowledgement.
	busyTicks, waitingTicks int
}

type bulkStall struct {
	observedAt time.Time
	duration   time.Duration
}

func (m *bulkMeter) recordTick(isBusy, isWaiting, isRetransmitting bool) {
	m.busyTicks, m.waitingTicks = m.busyTicks+1, m.waitingTicks+1
	if !isBusy {
		m.busyTicks = 0
	}
	if !isWaiting {
		m.waitingTicks = 0
	}
	if m.busyTicks >= deliveryTicks {
		m.deliveredAt.Store(new(time.Now()))
	} else if isRetransmitting {
		m.stall.Store(&bulkStall{time.Now(), time.Duration(m.waitingTicks) * tickInterval})
	}
}

// recordHandshakeStall records a stall if the kernel is retransmitting the newest handshake, which has large packets
// under TLS. Other dial failures may be this node's own fault, and the stalled session's retransmission backoff can
// outlast the packet loss, so neither counts.
func (l *link) recordHandshakeStall() {
	if connection := l.meter.handshakeConnection.Load(); l.class == Bulk && connection != nil {
		if duration := l.transport.getUnacknowledgedTime(connection.socket); duration > 0 {
			l.meter.stall.Store(&bulkStall{time.Now(), duration})
		}
	}
}

// GetBulkStatus implements Transport.
func (t *GRPC) GetBulkStatus(to NodeID) (status BulkStatus) {
	meter := &t.getPeer(to).links[Bulk].meter
	deliveredAt, stall := meter.deliveredAt.Load(), meter.stall.Load()
	status.IsDelivering = deliveredAt != nil && time.Since(*deliveredAt) < deliveryTicks*tickInterval
	if stall != nil && time.Since(stall.observedAt) < 2*tickInterval {
		status.StallTime = stall.duration
	}
	return status
}

// HasSentLargeBatch implements Transport.
func (t *GRPC) HasSentLargeBatch(to NodeID) bool {
	sentAt := t.getPeer(to).links[Bulk].meter.largeBatchSentAt.Load()
	return sentAt != nil && time.Since(*sentAt) < time.Second
}
