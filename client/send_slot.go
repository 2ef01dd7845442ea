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

const (
	// minSharedSlotPeriod is a batch window that only a node with queueing has.
	minSharedSlotPeriod = 40 * time.Millisecond
	// minSharedBatchCount is the number of batches per message from which a client is one of a node's main writers.
	minSharedBatchCount = 8
)

// isSharedWithGets reports whether gets should travel with the writes, whose last message had batchCount batches. They then take as
// long as writes, but need no messages of their own, each of which costs as much as twenty writes.
func (s sendSlot) isSharedWithGets(now time.Duration, batchCount int) bool {
	return (s.period >= minSharedSlotPeriod || s.period > 0 && batchCount >= minSharedBatchCount) && now < s.at+writeAgePeriod
}

// enqueueInSlot queues a get on the stream of n's writes if that shares its slots, and reports whether it did.
func (n *node) enqueueInSlot(read *readCall) bool {
	n.mutex.Lock()
	stream := n.exchanges[writeLane]
	n.mutex.Unlock()
	if stream == nil || read.field != readsField {
		return false
	}
	stream.mutex.Lock()
	slot, batchCount := stream.slot, stream.lastAttemptCount
	stream.mutex.Unlock()
	return slot.isSharedWithGets(getMonotonicTime(), batchCount) && stream.enqueue(nil, read) == nil
}
