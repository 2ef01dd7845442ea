package multiraft

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// Timeouts are counted in ticks that the worker really ran, so a starved or
// paused process does not count the time that it lost against its peers.
const (
	tickInterval   = timing.TickInterval
	ticksPerSecond = int64(time.Second / tickInterval)
)

// findTickDeferral returns the time until which ticks would only count, or 0. A leader
// then wakes only for its heartbeats, and a follower only on receiving them.
func (w *worker) findTickDeferral() timestamp {
	if len(w.replicas) == 0 || len(w.writeStartTicks) > 0 || w.now < w.batchingUntil {
		return 0
	}
	until := w.nextTickAt + timestamp(heartbeatInterval)
	for _, r := range w.replicas {
		switch l := r.leadership; {
		case len(r.reads) > 0 || !r.recovery.IsProven() || r.leader == 0:
			return 0
		case l == nil && (r.election.GetSilentTicks() > heartbeatIntervalTicks || r.election.IsLeaderTerminated(electionView{r})), l != nil && l.hasUnsentCommit():
			return 0
		case l != nil:
			until = getNextMultiple(w.tickedAt, heartbeatInterval)
		}
	}
	return until
}

// runDeferredTicks precedes the inbox, whose messages end the silence that the ticks count.
func (w *worker) runDeferredTicks() {
	if w.deferredUntil == 0 {
		return
	}
	for w.now = w.host.getTimestamp(); w.nextTickAt <= min(w.now, w.deferredUntil); {
		// The last one stands for all ticks that the process missed.
		if w.nextTickAt == w.deferredUntil {
			w.tick(w.now)
		} else {
			w.tick(w.nextTickAt)
		}
		w.handleDirtyReplicas()
	}
}

// getNextMultiple returns the first multiple of interval after t. Timestamps follow
// the wall clock, so all workers and nodes with synchronised clocks share the grid.
func getNextMultiple(t timestamp, interval time.Duration) timestamp {
	return t - t%timestamp(interval) + timestamp(interval)
}

func (w *worker) tick(at timestamp) {
	w.tickedAt, w.nextTickAt = at, getNextMultiple(at, tickInterval)
	w.tickCount++
	w.host.config.Health.Update(w.host.convertTimestamp(w.now))
	if w.getOldestWriteTicks() >= timing.SlowDiskTicks {
		w.slowDiskUntilTick = w.tickCount + timing.StallMemoryTicks
	}
	if w.getOldestWriteTicks() >= stallTicks {
		w.stalledUntilTick = w.tickCount + timing.StallMemoryTicks
	}
	w.visitReplicas((*replica).tick)
	if w == w.host.workers[0] {
		w.host.tickDiskProof(w.tickCount)
	}
	if w.tickCount%truncationIntervalTicks == 0 {
		w.truncateLogs()
	}
}

func (r *replica) tick() {
	if r.leadership != nil {
		r.tickLeader()
	} else {
		r.tickFollower()
	}
	r.tickDeferredApply()
	r.tickReads()
	r.tickStandbyWaiters()
	r.tickMaintenance()
}

func (w *worker) getOldestWriteTicks() int64 {
	if len(w.writeStartTicks) == 0 {
		return 0
	}
	return w.tickCount - w.writeStartTicks[0]
}

func (w *worker) isDiskStalled() bool { return w.getOldestWriteTicks() >= timing.StalledDiskTicks }

func (w *worker) isDiskExhausted() bool {
	return w.host.config.IsDiskExhausted != nil && w.host.config.IsDiskExhausted()
}

func (w *worker) canAppend() bool { return !w.isDiskStalled() && !w.isDiskExhausted() }

func (w *worker) isDiskSlow() bool { return w.tickCount < w.slowDiskUntilTick }

func (w *worker) avoidsLeadership() bool { return w.isWithdrawing() || w.isDiskSlow() }
