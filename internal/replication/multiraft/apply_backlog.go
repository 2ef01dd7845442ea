package multiraft

// A commit needs a follower's log and not its machine, and a busy node applies its leaders' entries first. So an overload
// could go on at the leaders' speed, while the followers' logs grow and none of them can take over. The leader therefore
// accepts writes only while a quorum applies them in time. A slow minority delays nothing.

// maxApplyLagTicks leaves a follower time to defer its applies during a burst.
const maxApplyLagTicks = ticksPerSecond

// applyLag measures how long a follower's machine takes to reach one released index after another. It counts ticks, so a
// pause of the process adds nothing. The zero value belongs to a machine that has just opened.
type applyLag struct {
	// targetIndex has been awaited since startTick.
	targetIndex uint64
	startTick   int64
	// targetCount counts the targets so far.
	targetCount int
	// minTicks is the shortest wait for a target. It is high while the machine works off the replay after a restart, which
	// must delay no write as long as the lag falls.
	minTicks int64
}

// update must precede isExcessive in the same tick.
func (l *applyLag) update(tick int64, appliedIndex, releasedIndex, lastIndex uint64) {
	switch waitTicks := tick - l.startTick; {
	case l.targetCount == 0:
		releasedIndex = lastIndex // The replica may not know the commit index yet.
	case appliedIndex < min(l.targetIndex, lastIndex):
		return
	case l.targetCount == 1 || waitTicks < l.minTicks:
		l.minTicks = waitTicks
	}
	l.targetIndex, l.startTick, l.targetCount = releasedIndex, tick, l.targetCount+1
}

func (l *applyLag) isExcessive(tick int64) bool {
	return l.targetCount > 1 && tick-l.startTick > l.minTicks+maxApplyLagTicks
}

// checkApplyBacklog returns flagApplyBacklog or 0. A follower calls it for each heartbeat.
func (r *replica) checkApplyBacklog() replicaFlags {
	if !r.hasOpenMachine() {
		return 0
	}
	r.applyLag.update(r.worker.tickCount, r.group.appliedIndex.Load(), r.releasedIndex, r.lastEntry.index)
	if r.applyLag.isExcessive(r.worker.tickCount) {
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

// HasQuorumApplyBacklog reports, on a leader, whether every quorum has a voter that applies entries more than a second late.
// The machine should then accept no further writes.
func (g *Group) HasQuorumApplyBacklog() bool { return g.hasQuorumApplyBacklog.Load() }
