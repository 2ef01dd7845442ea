package multiraft

import "slices"

// A commit needs a follower's log and not its machine, and a busy node applies its leaders' entries first. So an overload
// could go on at the leaders' speed, while the followers' logs grow and none of them can take over. The leader therefore
// accepts writes only while a quorum applies them in time. A slow minority delays nothing.

const (
	// maxApplyLagTicks leaves a follower time to defer its applies during a burst.
	maxApplyLagTicks = ticksPerSecond
	// At maxLagSampleCount every other sample is dropped.
	maxLagSampleCount = 128
)

// lagSample says that the commit index was index at applyLag.clock tick.
type lagSample struct {
	index uint64
	tick  int64
}

// applyLag follows a machine's distance from the commit index of the heartbeats. The zero value belongs to a machine that has just opened.
type applyLag struct {
	// clock counts the ticks with a leader, up to updatedTick.
	clock, updatedTick int64
	// samples has the commit indexes above appliedIndex, the oldest first.
	samples      []lagSample
	appliedIndex uint64
	// recentEntryCount is about the number of entries that were applied within maxApplyLagTicks.
	recentEntryCount float64
	// minTicks is the lowest lag since the machine reached its first sample, if hasMinTicks. It is high after the replay of a
	// restart, which must delay no write as long as the lag falls.
	minTicks    int64
	hasMinTicks bool
	// Until clock reaches overloadedUntil, shortly after an excessive backlog, no further burst is allowed for.
	overloadedUntil int64
}

// recordHeartbeat reports whether the backlog is excessive: both its age and the time that applying it will take exceed maxApplyLagTicks.
// By the age alone, writes would stop until the whole backlog is applied.
func (l *applyLag) recordHeartbeat(tick int64, appliedIndex, commitIndex uint64) (isExcessive bool) {
	elapsedTicks := min(tick-l.updatedTick, liveTimeoutTicks)
	l.recentEntryCount *= 1 - float64(elapsedTicks)/float64(maxApplyLagTicks)
	if l.appliedIndex != 0 && appliedIndex > l.appliedIndex {
		l.recentEntryCount += float64(appliedIndex - l.appliedIndex)
	}
	l.clock, l.updatedTick, l.appliedIndex = l.clock+elapsedTicks, tick, appliedIndex
	if len(l.samples) == maxLagSampleCount {
		for index := range maxLagSampleCount / 2 {
			l.samples[index] = l.samples[2*index]
		}
		l.samples = l.samples[:maxLagSampleCount/2]
	}
	l.samples = append(l.samples, lagSample{commitIndex, l.clock})
	reachedCount, lagTicks := len(l.samples), int64(0)
	if index := slices.IndexFunc(l.samples, func(sample lagSample) bool { return sample.index > appliedIndex }); index >= 0 {
		reachedCount, lagTicks = index, l.clock-l.samples[index].tick
	}
	l.samples = slices.Delete(l.samples, 0, reachedCount)
	if reachedCount > 0 && (!l.hasMinTicks || lagTicks < l.minTicks) {
		l.minTicks, l.hasMinTicks = lagTicks, true
	}
	allowedTicks := l.minTicks + maxApplyLagTicks
	if l.clock < l.overloadedUntil {
		allowedTicks = l.minTicks + maxDeferredApplyTicks
	}
	isExcessive = l.hasMinTicks && lagTicks > allowedTicks && float64(commitIndex) > float64(appliedIndex)+l.recentEntryCount
	if isExcessive {
		l.overloadedUntil = l.clock + maxApplyLagTicks
	}
	return isExcessive
}

// checkApplyBacklog takes the commit index of each heartbeat, and returns flagApplyBacklog or 0.
func (r *replica) checkApplyBacklog(commitIndex uint64) replicaFlags {
	if r.hasOpenMachine() && r.applyLag.recordHeartbeat(r.worker.tickCount, r.group.appliedIndex.Load(), commitIndex) {
		return flagApplyBacklog
	}
	return 0
}

// publishApplyBacklog updates the result of HasQuorumApplyBacklog. A voter that does not answer counts like the leader,
// whose own unapplied entries canPropose bounds.
func (r *replica) publishApplyBacklog() {
	isQuorumInTime := r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
		p := r.findPeer(id)
		return int64(encodeBool(p == nil || p.reply.flags&flagApplyBacklog == 0 || !r.isPeerLive(p)))
	})
	r.group.hasQuorumApplyBacklog.Store(isQuorumInTime == 0)
}

// HasQuorumApplyBacklog reports, on a leader, whether every quorum has a voter that is about a second or more behind with its applies.
// The machine should then accept no further writes.
func (g *Group) HasQuorumApplyBacklog() bool { return g.hasQuorumApplyBacklog.Load() }
