package doorbell

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// pacer is a token bucket whose tokens are time. Work that follows an idle period is not delayed.
type pacer struct{ readyAt time.Time }

// spend takes cost from the bucket and sleeps while it is negative. At most burst of idle time counts as credit.
func (p *pacer) spend(ctx context.Context, cost, burst time.Duration) {
	now := time.Now()
	if earliest := now.Add(-burst); p.readyAt.Before(earliest) {
		p.readyAt = earliest
	}
	p.readyAt = p.readyAt.Add(cost)
	wait.Sleep(ctx, p.readyAt.Sub(now))
}

// getGridDelay returns the time until the wall clock's next multiple of interval. Timers on that
// grid share a wake-up with each other and with Raft's heartbeats.
func getGridDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
