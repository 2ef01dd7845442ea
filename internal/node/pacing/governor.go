// Package pacing lengthens a node's batching intervals as its commit latency rises.
//
// Log entries, published roots and doorbell frames each have a fixed cost that is far above that of
// one more write in them. Commit latency rises when the node runs short of CPU or disk, and longer
// intervals then free both. See journal/load-pacing.md.
package pacing

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// MinPublishInterval is the publish interval of a node that keeps up.
	MinPublishInterval = 25 * time.Millisecond
	// MaxTickInterval keeps a subscriber's frames within its heartbeat interval.
	MaxTickInterval = 230 * time.Millisecond
	samplePeriod    = 250 * time.Millisecond
	// maxSample keeps the commits that waited out a failover from dominating the mean.
	maxSample = 100 * time.Millisecond
	// The recent latency averages about recentCommitCount commits, and expires after recentLatencyLifetime without one.
	recentCommitCount     = 64
	recentLatencyLifetime = time.Second
)

// movingAverage is a latency that expires. Reading it takes no lock.
type movingAverage struct{ latency, updatedAtUnixMs atomic.Int64 }

func (a *movingAverage) getAge(now time.Time) time.Duration {
	return (time.Duration(now.UnixMilli()-a.updatedAtUnixMs.Load()) * time.Millisecond).Abs()
}

// getLatency returns 0 if the last update is older than lifetime.
func (a *movingAverage) getLatency(now time.Time, lifetime time.Duration) time.Duration {
	if a.getAge(now) > lifetime {
		return 0
	}
	return time.Duration(a.latency.Load())
}

func (a *movingAverage) setLatency(now time.Time, latency time.Duration) {
	a.latency.Store(int64(latency))
	a.updatedAtUnixMs.Store(now.UnixMilli())
}

// Governor derives intervals from recent commit latencies. The zero value and nil report an idle
// node. It is safe for concurrent use.
type Governor struct {
	// GetNodeCount returns the size of the cluster. It is optional, and must be set before the first use.
	GetNodeCount func() int

	// sampled changes once per samplePeriod, so that the intervals are steady. recent changes with every
	// commit, so that bulk work yields at once.
	sampled, recent movingAverage

	mutex sync.Mutex // Guards the fields below, and updates of the averages.
	sum   time.Duration
	count int
}

// ObserveCommit records the time from proposing an entry to applying it.
func (g *Governor) ObserveCommit(now time.Time, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	recent := time.Duration(g.recent.latency.Load())
	g.recent.setLatency(now, recent+(latency-recent)/recentCommitCount)
	g.sum, g.count = g.sum+min(latency, maxSample), g.count+1
	if g.sampled.getAge(now) >= samplePeriod {
		g.sampled.setLatency(now, (g.getLatency(now)+g.sum/time.Duration(g.count))/2)
		g.sum, g.count = 0, 0
	}
}

// GetRecentLatency returns the mean latency of the last commits, or 0 after a second without one.
// Unlike the latency behind the intervals, its samples have no upper bound. g must not be nil.
func (g *Governor) GetRecentLatency(now time.Time) time.Duration {
	return g.recent.getLatency(now, recentLatencyLifetime)
}

func (g *Governor) getLatency(now time.Time) time.Duration {
	if g == nil {
		return 0
	}
	return g.sampled.getLatency(now, 8*samplePeriod)
}

// GetBatchWindow returns the longest time for which a busy node collects writes into one entry. It
// is a multiple of 10 ms, so that the rounds of different nodes coincide.
func (g *Governor) GetBatchWindow(now time.Time) time.Duration {
	return min(g.getLatency(now).Round(10*time.Millisecond)+10*time.Millisecond, 40*time.Millisecond)
}

// GetLargeClusterWindow returns the time for which a node of a large cluster collects writes into one
// small entry, or 0 for no delay. Such a node leads so few shards that it never counts as busy, yet
// each of its entries takes packets and fsyncs of its own. See journal/scale.md.
func (g *Governor) GetLargeClusterWindow(now time.Time) time.Duration {
	excess := g.getLatency(now) - 3*time.Millisecond
	if excess <= 0 || g.GetNodeCount == nil || g.GetNodeCount() < wire.LargeClusterNodeCount {
		return 0
	}
	return min(6*excess, 80*time.Millisecond)
}

// GetPublishInterval returns the least time between two roots of a busy shard.
func (g *Governor) GetPublishInterval(now time.Time) time.Duration {
	return min(max(3*g.getLatency(now), MinPublishInterval), 100*time.Millisecond)
}

// GetMaxTickInterval returns the longest time between two doorbell frames of a subscriber.
func (g *Governor) GetMaxTickInterval(now time.Time) time.Duration {
	return min(max(8*g.getLatency(now), 100*time.Millisecond), MaxTickInterval)
}
