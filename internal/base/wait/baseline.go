package wait

import (
	"cmp"
	"time"
)

// baselinePeriod is how long a Baseline remembers its minimum at least. It forgets it after twice that.
const baselinePeriod = 10 * time.Second

// Baseline is the windowed minimum of one path's latency. That is the part which distance and hardware
// explain; the rest of a sample is time spent in queues. The zero value has no samples.
type Baseline struct {
	period            time.Duration
	current, previous time.Duration
}

// Observe adds a sample and returns its excess over the minimum. now is a time on any monotonic clock.
func (b *Baseline) Observe(now, latency time.Duration) (queueingDelay time.Duration) {
	latency = max(latency, 1) // 0 means no sample.
	if period := now / baselinePeriod; period != b.period {
		if period != b.period+1 {
			b.current = 0
		}
		b.period, b.previous, b.current = period, b.current, 0
	}
	b.current = min(cmp.Or(b.current, latency), latency)
	return latency - b.GetMinimum()
}

// GetMinimum returns the minimum at the last sample, or 0 before the first.
func (b *Baseline) GetMinimum() time.Duration { return min(cmp.Or(b.previous, b.current), b.current) }
