package multiraft

import (
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

const (
	truncationIntervalTicks = ticksPerSecond / 2
	// logRetentionTicks is the age at which entries should leave the log, because a restart reads and
	// applies them. The log clamps their size.
	logRetentionTicks = 6 * ticksPerSecond
	// growthPeriodCount such periods give the write rate, so that a short outage and its backlog cancel out.
	growthPeriodCount = 3
	// pinTimeoutTicks is the silence after which a snapshot's receiver loses its pin.
	pinTimeoutTicks = 30 * ticksPerSecond
	// maxPinnedLogFactor times Config.MaxLogBytes bounds the log even during a rebuild.
	maxPinnedLogFactor = 16
)

// getTruncatableIndex returns the highest index that neither Raft nor a restart needs.
func (r *replica) getTruncatableIndex() uint64 {
	if !r.hasOpenMachine() {
		return 0
	}
	return min(r.machine.GetDurableIndex(), r.appliedIndex)
}

// updateRetention computes on the leader which entries the members still need.
func (r *replica) updateRetention() {
	r.matchedIndex, r.pinnedIndex = r.commitIndex, 0
	for _, p := range r.leadership.peers {
		r.matchedIndex = min(r.matchedIndex, p.matchIndex)
		switch isRestoring := p.reply.flags&flagRestoring != 0; {
		case r.isRemoteLearner(p): // Its matchIndex keeps entries only within Config.MaxLogBytes.
			p.pinnedIndex = 0
		case p.isReceivingSnapshot:
		case p.isCaughtUp || r.worker.tickCount-p.replyTick > pinTimeoutTicks:
			p.pinnedIndex = 0
		case p.pinnedIndex != 0:
			p.pinnedIndex = max(p.pinnedIndex, p.matchIndex+1)
		case isRestoring: // An earlier leader is sending the snapshot.
			p.pinnedIndex = r.getBaseIndex() + 1
		}
		if p.pinnedIndex != 0 && (r.pinnedIndex == 0 || p.pinnedIndex < r.pinnedIndex) {
			r.pinnedIndex = p.pinnedIndex
		}
	}
}

// logGrowth holds the log's written bytes at each recent truncation, oldest first.
type logGrowth []uint64

// addSample returns the mean growth per logRetentionTicks. That is unbounded for the first such period,
// so that no flush competes with the replay after a restart.
func (g *logGrowth) addSample(writtenBytes uint64) int64 {
	const samplesPerPeriod = int(logRetentionTicks / truncationIntervalTicks)
	*g = append((*g)[max(len(*g)-growthPeriodCount*samplesPerPeriod, 0):], writtenBytes)
	if len(*g) <= samplesPerPeriod {
		return math.MaxInt64
	}
	return int64(writtenBytes-(*g)[0]) / growthPeriodCount
}

// truncateLogs discards what all members have and the machine has made durable.
// Groups that hold the log's old files are asked to flush. Lagging members lose
// their entries only beyond Config.MaxLogBytes, while Config.IsDiskLow, or for erasure. A damaged replica keeps
// its entries whatever the pressure, since no other replica may have flushed them.
func (w *worker) truncateLogs() {
	if len(w.replicas) == 0 {
		return
	}
	config := &w.host.config
	pinningGroups, stats := map[GroupID]raftlog.PinningGroup{}, config.Log.Stats()
	for _, pinning := range config.Log.ListPinningGroups(w.logGrowth.addSample(stats.WrittenBytes)) {
		pinningGroups[pinning.Group] = pinning
	}
	retainedBytes, isDiskLow := stats.RetainedBytes, w.host.isDiskLow()
	arePinsIgnored := isDiskLow || retainedBytes/maxPinnedLogFactor > config.MaxLogBytes
	w.visitReplicas(func(r *replica) {
		durableIndex, oldIndex := r.getTruncatableIndex(), pinningGroups[r.slot.id].Index
		r.requestFlushThrough(oldIndex)
		index := r.matchedIndex
		if forcedIndex := pinningGroups[r.slot.id].ForcedIndex; forcedIndex > index {
			index = max(index, min(forcedIndex, r.getPinLimit()))
		}
		if retainedBytes > config.MaxLogBytes || isDiskLow {
			if !arePinsIgnored {
				oldIndex = min(oldIndex, r.getPinLimit())
			}
			index = max(index, oldIndex)
		}
		index = min(index, durableIndex)
		if index > r.getBaseIndex() {
			if r.slot.id != MetadataGroup {
				w.host.counters.truncatedEntries.Add(index - r.getBaseIndex())
			}
			r.leaveFastPath() // The replay needs the term of the last entry that Raft knows.
			r.beginWrite()
			w.batch.Truncate(r.slot.id, index)
		}
	})
}

// requestFlushThrough requests a flush unless the applied entries up to index are durable. A flush may wait for
// longer than the interval between two calls, and a request in each would fill the queue with small flushes.
func (r *replica) requestFlushThrough(index uint64) {
	isRequested := index <= r.flushRequestIndex && r.worker.tickCount-r.flushRequestTick < logRetentionTicks
	if r.hasOpenMachine() && r.getTruncatableIndex() < min(index, r.appliedIndex) && !isRequested {
		r.flushRequestIndex, r.flushRequestTick = r.appliedIndex, r.worker.tickCount
		r.requestFlush()
	}
}

// getPinLimit returns the highest index that no rebuild needs. A receiver that falls
// a whole log behind is slower than the writes, and would pin entries without end.
func (r *replica) getPinLimit() uint64 {
	if r.pinnedIndex == 0 || r.log.GetSizeBytes() > r.worker.host.config.MaxLogBytes {
		return math.MaxUint64
	}
	return r.pinnedIndex - 1
}
