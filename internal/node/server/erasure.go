package server

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// A deleted or replaced value must leave the node's files within the retention period and the erasure delay.

const (
	minErasureDelay = 5 * time.Second
	// A store starts to erase a value within storeWaitPercent of the delay after its expiry, which leaves the rest for the merges.
	storeWaitPercent = 80
	// A root expires up to maxExpiryLag and the leader's tick interval after its margin: that is the counted commit delay, the age of
	// the retention's confirmation, and the wake-up of an idle leader. With it, the wait ends within shortDelayPercent of a short delay.
	maxExpiryLag      = 2100 * time.Millisecond
	shortDelayPercent = 85
	// The log erases an entry within three periods of its write, or else soon after minAbsenceTimeout.
	logPeriodPercent = 25
	// minAbsenceTimeout is for how long at least the log keeps the entries that another member lacks, since a snapshot costs far more.
	minAbsenceTimeout = time.Minute
	// maxErasureSleep bounds the time until the first period ends, and until a shorter retention takes effect.
	maxErasureSleep = time.Minute
)

// eraser has a goroutine for the stores and one for the log.
type eraser struct {
	node *node
	// logDueAt is when the oldest retirement that keeps files should have ended, or nil.
	logDueAt atomic.Pointer[time.Time]
}

// startEraser follows startDataPath, so that the eraser stops before the log and the replicas close.
func (n *node) startEraser(ctx context.Context) {
	n.eraser = &eraser{node: n}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { runPeriodically(ctx, n.eraser.getStorePeriod, n.eraser.advanceStores) })
	running.Go(func() { runPeriodically(ctx, n.eraser.getLogPeriod, n.eraser.newLogEraser()) })
	n.addCleanup(func() {
		cancel()
		running.Wait()
	})
}

// getDelay returns 0 until the node knows the retention period.
func (e *eraser) getDelay() time.Duration {
	retention := e.node.agent.GetRetention().Period
	if retention == 0 {
		return 0
	}
	return cmp.Or(e.node.config.ErasureDelay, max(retention, minErasureDelay))
}

func (e *eraser) getStorePeriod() time.Duration {
	delay := e.getDelay()
	return max(min(delay/100*storeWaitPercent, delay/100*shortDelayPercent-maxExpiryLag), 0) / (history.ErasureLagPeriods + 1)
}

func (e *eraser) getLogPeriod() time.Duration {
	return e.getDelay()/100*logPeriodPercent + e.node.agent.GetRetention().Period/100*logPeriodPercent
}

// runPeriodically calls run at least once per period, which is 0 while it is unknown. The first call comes early, since a node
// may restart more often than that.
func runPeriodically(ctx context.Context, getPeriod func() time.Duration, run func(period time.Duration)) {
	for lastAt, isFirst := time.Now(), true; ; {
		period := getPeriod()
		dueAfter := period
		if isFirst {
			dueAfter = min(dueAfter, maxErasureSleep)
		}
		delay := min(dueAfter-time.Since(lastAt), maxErasureSleep)
		if period == 0 {
			delay = maintenanceInterval
		} else if delay <= 0 {
			lastAt, isFirst = time.Now(), false
			run(period)
		}
		if !wait.Sleep(ctx, max(delay, time.Millisecond)) {
			return
		}
	}
}

func (e *eraser) advanceStores(period time.Duration) {
	for _, replica := range e.node.shards.ListReplicas() {
		replica.GetStore().AdvanceErasure(period)
	}
	e.node.history.ScheduleErasures()
}

type datedRetirement struct {
	raftlog.Retirement
	retiredAt time.Time
}

// newLogEraser returns the step of one period. It has the entries of the previous step truncated, and retires the present files.
func (e *eraser) newLogEraser() func(period time.Duration) {
	// An entry may pass through three retired files: its own, one that it is copied to, and one that is recycled from those.
	const maxIdleCount = 2
	var pending []datedRetirement
	var latest, forced raftlog.Retirement
	log, idleCount := e.node.log, 0
	return func(period time.Duration) {
		for len(pending) > 0 && log.IsReleased(pending[0].Retirement) {
			pending = pending[1:]
		}
		for _, retirement := range pending {
			if time.Since(retirement.retiredAt) >= minAbsenceTimeout {
				forced = retirement.Retirement
			}
		}
		log.RequestTruncation(latest, forced)
		if !maps.Equal(latest.LastIndexes, log.ListLastIndexes()) {
			idleCount = 0
		} else {
			idleCount++
		}
		// A replica that can truncate nothing, such as a damaged one, must not cause one file per period.
		const maxPendingCount = 256
		if idleCount <= maxIdleCount && len(pending) < maxPendingCount {
			if retirement, err := log.RetireFiles(); err != nil {
				e.node.logger.Warn("cannot retire the files of the write-ahead log", "error", err)
				idleCount = 0
			} else {
				latest, pending = retirement, append(pending, datedRetirement{retirement, time.Now()})
			}
		}
		e.logDueAt.Store(nil)
		if len(pending) > 0 {
			e.logDueAt.Store(new(pending[0].retiredAt.Add(3*period + minAbsenceTimeout)))
		}
	}
}

// getOverdueTime returns by how much the slowest erasure has outlasted its share of the delay.
func (e *eraser) getOverdueTime() (overdue time.Duration) {
	if dueAt := e.logDueAt.Load(); dueAt != nil {
		overdue = max(time.Since(*dueAt), 0)
	}
	mergeTime := e.getDelay() / 100 * (100 - storeWaitPercent)
	for _, replica := range e.node.shards.ListReplicas() {
		overdue = max(overdue, replica.GetStore().GetErasureAge()-mergeTime)
	}
	return overdue
}
