package multiraft

import "math"

const (
	truncationIntervalTicks = ticksPerSecond / 2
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

// truncateLogs discards what all members have and the machine has made durable.
// Groups that hold the log's old files are asked to flush. Lagging members lose
// their entries only beyond Config.MaxLogBytes, or while Config.IsDiskLow.
func (w *worker) truncateLogs() {
	if len(w.replicas) == 0 {
		return
	}
	config := &w.host.config
	oldIndexes := map[GroupID]uint64{}
	for _, pinning := range config.Log.ListPinningGroups() {
		oldIndexes[pinning.Group] = pinning.Index
	}
	retainedBytes, isDiskLow := config.Log.Stats().RetainedBytes, config.IsDiskLow != nil && config.IsDiskLow()
	arePinsIgnored := isDiskLow || retainedBytes/maxPinnedLogFactor > config.MaxLogBytes
	w.visitReplicas(func(r *replica) {
		if r.node == nil {
			return
		}
		durableIndex, oldIndex := r.getTruncatableIndex(), oldIndexes[r.slot.id]
		if durableIndex < min(oldIndex, r.appliedIndex) {
			r.requestFlush()
		}
		index := r.matchedIndex
		if retainedBytes > config.MaxLogBytes || isDiskLow {
			if !arePinsIgnored {
				oldIndex = min(oldIndex, r.getPinLimit())
			}
			index = max(index, oldIndex)
			if r.machineState == machineDamaged {
				durableIndex = r.appliedIndex // No flush will ever release its entries.
			}
		}
		if index = min(index, durableIndex); index > r.getBaseIndex() {
			r.beginWrite()
			w.batch.Truncate(r.slot.id, index)
		}
	})
}

// getPinLimit returns the highest index that no rebuild needs. A receiver that falls
// a whole log behind is slower than the writes, and would pin entries without end.
func (r *replica) getPinLimit() uint64 {
	if r.pinnedIndex == 0 || r.log.GetSizeBytes() > r.worker.host.config.MaxLogBytes {
		return math.MaxUint64
	}
	return r.pinnedIndex - 1
}
