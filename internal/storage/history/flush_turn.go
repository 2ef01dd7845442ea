package history

import "time"

const (
	// The waiting flushes start at the rate that would start them all within flushSpreadDuration.
	flushSpreadDuration = 250 * time.Millisecond
	// minFlushBytesPerSecond keeps a single small flush from delaying the next.
	minFlushBytesPerSecond = 64 << 20
	maxFlushInterval       = 40 * time.Millisecond
)

// awaitFlushTurn returns when a flush of byteCount bytes may start, or at once if cancel is closed.
//
// Many stores become due together, and a burst of their segments would delay the log's fsyncs and take the
// processors. So the starts are spaced, at a rate that follows the backlog and not the duration of the flushes.
// Rejected: one flush at a time until the backlog is urgent, which on a loaded node releases all of them at once.
func (e *Environment) awaitFlushTurn(byteCount int64, cancel <-chan struct{}) {
	select {
	case e.flushTurn <- struct{}{}:
	case <-cancel:
		return
	}
	defer func() { <-e.flushTurn }()
	select {
	case <-time.After(time.Until(e.nextFlushAt)):
	case <-cancel:
		return
	}
	bytesPerSecond := max(float64(e.sealedBytes.Load())/flushSpreadDuration.Seconds(), minFlushBytesPerSecond)
	e.nextFlushAt = time.Now().Add(min(time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)), maxFlushInterval))
}
