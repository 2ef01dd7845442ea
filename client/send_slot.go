package client

import "time"

// sendSlot says when a write reaches a node just before the node's next round of proposals. A write that
// is sent earlier only waits at the node, in a message of its own. The zero value means that the node
// proposes at once. Times are those of getMonotonicTime.
type sendSlot struct{ at, period time.Duration }

// getNextAfter returns when a stream that sent a message at sentAt should send its next one.
func (s sendSlot) getNextAfter(sentAt time.Duration) time.Duration {
	if s.period == 0 {
		return sentAt
	}
	// Each answer moves the slot by the delay of one message. Without the margin, a stream that has just
	// used a slot could use it again.
	earliest := sentAt + s.period/8
	return earliest + ((s.at-earliest)%s.period+s.period)%s.period
}
