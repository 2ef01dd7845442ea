package history

import (
	"sync/atomic"
	"time"
)

const (
	// Waiting flushes start at a rate that would write them all in flushBacklogPeriod, and at least
	// at minFlushBytesPerSecond.
	flushBacklogPeriod     = time.Second
	minFlushBytesPerSecond = 64 << 20
	// maxFlushSpacing keeps the pacing from limiting the throughput of a single busy store.
	maxFlushSpacing = 40 * time.Millisecond
)

// flushPacer spaces the starts of a node's flushes. Many stores become due together, and a burst of
// their segments would delay the log's fsyncs and take the processors. See journal/write-latency.md.
type flushPacer struct {
	// sealedBytes is the size of the memtables whose flush is waiting or running.
	sealedBytes atomic.Int64
	// startSlot holds a value from the start of one flush until the next may start.
	startSlot chan struct{}
}

// getFlushSpacing returns the time from the start of a flush of byteCount bytes to that of the next.
func getFlushSpacing(byteCount, sealedBytes, budgetBytes int64) time.Duration {
	if sealedBytes > budgetBytes/4 {
		return 0
	}
	bytesPerSecond := max(float64(sealedBytes)/flushBacklogPeriod.Seconds(), minFlushBytesPerSecond)
	return min(time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)), maxFlushSpacing).Truncate(time.Millisecond)
}

// acquireStartSlot returns when a flush of byteCount bytes may start, or at once if cancel is closed.
func (p *flushPacer) acquireStartSlot(byteCount, budgetBytes int64, cancel <-chan struct{}) {
	select {
	case p.startSlot <- struct{}{}:
		time.AfterFunc(getFlushSpacing(byteCount, p.sealedBytes.Load(), budgetBytes), func() { <-p.startSlot })
	case <-cancel:
	}
}
