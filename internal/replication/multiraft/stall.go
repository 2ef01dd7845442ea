package multiraft

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// A stall is a pause of the process, or a write to the log, that lasts stallTicks. It shows a fault seconds before the health status
// does. On overloaded hosts the nodes stall at different times, so a leader's stall must also be an outlier among its peers' delays.
const stallTicks int64 = timing.StallTicks

type stallState struct {
	// stalledUntilTick is timing.StallMemoryTicks after the last stall.
	stalledUntilTick int64
	// pausedUntilTick is shortly after the last pause, and repeatedPauseUntilTick after the last that closely followed
	// another. Ticks count only while the process runs.
	pausedUntilTick, repeatedPauseUntilTick int64
	// resumedAt and previousResumedAt are the ends of the last two pauses.
	resumedAt, previousResumedAt timestamp
	nextWarningTick              int64
}

// recordLateness takes the time by which the round at now has started late.
func (w *worker) recordLateness(now timestamp, lateness time.Duration) {
	if lateness < time.Duration(stallTicks)*tickInterval {
		return
	}
	w.stalledUntilTick = w.tickCount + timing.StallMemoryTicks
	if !w.host.config.Health.IsOutlier(observer.RoundStage, lateness) {
		return
	}
	untilTick := w.tickCount + 2*stallTicks
	if w.tickCount < w.pausedUntilTick {
		w.repeatedPauseUntilTick = untilTick
	}
	w.pausedUntilTick, w.previousResumedAt, w.resumedAt = untilTick, w.resumedAt, now
}

func (w *worker) hasStalled() bool { return w.tickCount < w.stalledUntilTick }

// isStalling reports whether a stall goes on or repeats. By then the peers that share it have said so.
func (w *worker) isStalling() bool {
	writeTicks := w.getOldestWriteTicks()
	return w.tickCount < w.repeatedPauseUntilTick ||
		writeTicks >= stallTicks+timing.ReportDelayTicks && w.host.config.Health.IsOutlier(observer.LogStage, time.Duration(writeTicks)*tickInterval)
}
