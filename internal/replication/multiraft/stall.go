package multiraft

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// A stall is a pause of the process, or a write to the log, that lasts stallTicks. The health verdict takes four
// seconds, so a leader that is stalling yields before it, but only to a peer that has had no stall lately. So
// nothing moves when all nodes stall at once. On overloaded hosts they stall at different times, so the stall must
// also exceed the limit that the verdict derives from the peers' delays.
const stallTicks int64 = timing.StallTicks

type stallState struct {
	// stalledUntilTick is slowDiskMemoryTicks after the last stall.
	stalledUntilTick int64
	// isSyncOverdue is true if a write of any worker has waited for stallTicks, in which the log has completed none.
	// A disk that is merely slow clears it with each sync, however old its oldest write is.
	isSyncOverdue bool
	// exhaustedAt is since when Config.IsDiskExhausted has been true, or 0.
	exhaustedAt timestamp
	// pausedUntilTick is shortly after the last pause, and stutteringUntilTick after the last that closely followed
	// another. Ticks count only while the process runs.
	pausedUntilTick, stutteringUntilTick int64
	// resumedAt and previousResumedAt are the ends of the last two pauses.
	resumedAt, previousResumedAt timestamp
	nextWarningTick              int64
}

// recordLateness takes the time by which the round at now has started late.
func (w *worker) recordLateness(now timestamp, lateness time.Duration) {
	if lateness < time.Duration(stallTicks)*tickInterval {
		return
	}
	w.stalledUntilTick = w.tickCount + slowDiskMemoryTicks
	if !w.host.config.Health.IsOutlier(observer.RoundStage, lateness) {
		return
	}
	untilTick := w.tickCount + 2*stallTicks
	if w.tickCount < w.pausedUntilTick {
		w.stutteringUntilTick = untilTick
	}
	w.pausedUntilTick, w.previousResumedAt, w.resumedAt = untilTick, w.resumedAt, now
}

func (w *worker) updateSyncOverdue() {
	host, limit := w.host, time.Duration(stallTicks)*tickInterval
	w.isSyncOverdue = w.now-timestamp(host.syncedAt.Load()) >= timestamp(limit) &&
		host.config.Health.GetLongestWait(observer.LogStage, host.scheduler.getTime()) >= limit
}

func (w *worker) hasStalled() bool { return w.tickCount < w.stalledUntilTick }

func (p *peer) hasStalled() bool { return p.reply.flags&flagHasStalled != 0 }

// yieldIfStalling reports whether it has started a transfer. A reply from before this node's last two pauses does not
// show whether the peer has shared them.
func (r *replica) yieldIfStalling() bool {
	w := r.worker
	isYielding := w.isStalling() && r.transferToFirst(func(p *peer) bool {
		return p.hasCompleteHistory() && !p.hasStalled() && p.reply.heartbeatSentAt >= w.previousResumedAt
	})
	if isYielding && w.tickCount >= w.nextWarningTick {
		w.nextWarningTick = w.tickCount + slowDiskMemoryTicks
		r.logger.Warn("this node stalls, and hands its leaderships over", "is_pausing", w.tickCount < w.stutteringUntilTick,
			"log_write_age", time.Duration(w.getOldestWriteTicks())*tickInterval)
	}
	return isYielding
}

// isStalling reports whether a stall goes on or repeats. By then the peers that share it have said so.
func (w *worker) isStalling() bool {
	writeTicks := w.getOldestWriteTicks()
	return w.tickCount < w.stutteringUntilTick ||
		writeTicks >= stallTicks+timing.ReportDelayTicks && w.host.config.Health.IsOutlier(observer.LogStage, time.Duration(writeTicks)*tickInterval)
}
