package wait

import "time"

// Pacer is a token bucket whose tokens are time. Work that follows an idle period is not delayed.
type Pacer struct{ readyAt time.Time }

// AddCost takes cost from the bucket and returns the delay until the next work. At most burst of idle time, or of a
// late timer, counts as credit.
func (p *Pacer) AddCost(now time.Time, cost, burst time.Duration) time.Duration {
	if earliest := now.Add(-burst); p.readyAt.Before(earliest) {
		p.readyAt = earliest
	}
	p.readyAt = p.readyAt.Add(cost)
	return max(p.readyAt.Sub(now), 0)
}

// TimerBurst is the burst that makes up for a late timer.
const TimerBurst = time.Millisecond
