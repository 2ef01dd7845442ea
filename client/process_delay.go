package client

import (
	"sync/atomic"
	"time"
)

// maxProcessDelay bounds what a processDelay adds to a timeout.
const maxProcessDelay = 2 * time.Second

// processDelay is how long the goroutines of this process wait for a processor. With thousands of clients, requests that time out
// for that reason, and retries that do not wait for them, would keep the process overloaded. The zero value reports no delay.
type processDelay struct{ lastTickDelay, delay atomic.Int64 }

// recordTick takes the smaller of the last two delays of the monitor, so that one pause does not count.
func (d *processDelay) recordTick(tickDelay time.Duration) {
	if tickDelay <= maxTickDelay {
		tickDelay = 0
	}
	d.delay.Store(min(d.lastTickDelay.Swap(int64(tickDelay)), int64(min(tickDelay, maxProcessDelay))))
}

// extendTimeout adds the waits of a request on a new connection.
func (d *processDelay) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + hedgeQueueFactor*time.Duration(d.delay.Load())
}
