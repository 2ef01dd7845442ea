package history

import (
	"context"
	"time"
)

// minSerialFlushBytes is the size below which a flush costs only its fsyncs, which overlap well.
const minSerialFlushBytes = 256 << 10

// awaitFlushTurn returns when a flush of byteCount bytes may start, or at once if cancel is closed. The caller
// calls endTurn when it has written its segment.
//
// Many stores become due together, and a burst of their segments would delay the log's fsyncs and take the
// processors. So flushes are background work, one at a time, until a quarter of their memory budget is waiting.
func (e *Environment) awaitFlushTurn(byteCount int64, cancel <-chan struct{}) (endTurn func()) {
	isUrgent := func() bool { return e.sealedBytes.Load() > e.config.UnflushedBytes/4 }
	if byteCount < minSerialFlushBytes || isUrgent() {
		return func() {}
	}
	select {
	case e.flushTurn <- struct{}{}:
	case <-cancel:
		return func() {}
	}
	if isUrgent() {
		<-e.flushTurn // The flushes that wait behind this one start too.
		return func() {}
	}
	startedAt := time.Now()
	return func() {
		defer func() { <-e.flushTurn }()
		if e.config.Yield != nil && !isUrgent() {
			e.config.Yield(context.Background(), time.Since(startedAt))
		}
	}
}
