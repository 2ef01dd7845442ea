package check

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// minHostStall is the shortest timeout of a failure detector. A shorter stall has no effect beyond its own duration.
const minHostStall = 250 * time.Millisecond

// HostStall is an interval in which the checker did not run, as when its machine is paused. It is a fault that heals at End.
type HostStall struct{ Start, End time.Duration }

// HostStalls is in the order of time.
type HostStalls []HostStall

// MeasureDelay returns the time from start to end, for comparison with limit. It restarts at the end of each stall that begins
// before the limit has passed.
func (stalls HostStalls) MeasureDelay(start, end, limit time.Duration) time.Duration {
	for _, stall := range stalls {
		if stall.End > start && stall.Start < end && stall.Start <= start+limit {
			start = min(stall.End, end)
		}
	}
	return end - start
}

// measureOverlap returns the part of an interval that is within a stall, or within convergenceLimit after one.
func (stalls HostStalls) measureOverlap(start, end time.Duration) (total time.Duration) {
	for _, stall := range stalls {
		recoveredAt := stall.End + convergenceLimit
		total += max(0, min(end, recoveredAt)-max(start, stall.Start))
		start = max(start, recoveredAt)
	}
	return total
}

// detectHostStalls records stalls until ctx ends. Virtual time has none.
func (r *run) detectHostStalls(ctx context.Context) {
	r.record(func(*History) { r.lastRanAt = r.getTime() })
	for wait.Sleep(ctx, pollInterval) {
		r.record(func(*History) { r.updateHostStalls() })
	}
}

// updateHostStalls records the stall that has just ended, if any. It requires r.mutex.
func (r *run) updateHostStalls() {
	if r.lastRanAt == 0 {
		return
	}
	now := r.getTime()
	if now-r.lastRanAt >= pollInterval+minHostStall {
		r.history.HostStalls = append(r.history.HostStalls, HostStall{r.lastRanAt, now})
	}
	r.lastRanAt = now
}

// waitUntil returns when condition holds under r.mutex, or at limit after start, as MeasureDelay counts it.
func (r *run) waitUntil(ctx context.Context, start, limit time.Duration, condition func() bool) {
	for isDone := false; ; {
		r.record(func(h *History) {
			r.updateHostStalls()
			isDone = condition() || h.HostStalls.MeasureDelay(start, r.getTime(), limit) > limit
		})
		if isDone || !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}
