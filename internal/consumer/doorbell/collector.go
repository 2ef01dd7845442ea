package doorbell

import (
	"cmp"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// In a large cluster, each shard has one collector: a relay that gets the shard from its replicas and
// passes it on to the other relays. A leader then feeds one relay instead of all. While the collector is late,
// the relays also ask one backup collector, and the replicas only if that is late too. See journal/scale.md
// and journal/partition-overload.md.

const (
	// collectorStartGrace is the time that a new collector gets to dial its shards' leaders.
	collectorStartGrace = 300 * time.Millisecond
	// backupSilenceTimeout is the silence of its feed after which a relay is no backup collector.
	backupSilenceTimeout = 4 * minFeedHeartbeatInterval
)

// collectorState names a relay, and its latest confirmation of a shard. A failure of its feed clears confirmedAt.
type collectorState struct {
	nodeID      uint32
	confirmedAt time.Time
}

// findCollector returns the state of the collector or backup collector nodeID, or nil.
func (e *tableEntry) findCollector(nodeID uint32) *collectorState {
	switch nodeID {
	case e.collector.nodeID:
		return &e.collector
	case e.backup.nodeID:
		return &e.backup
	}
	return nil
}

// assignCollectors follows a change of the relays. The caller holds r.mutex.
func (r *Relay) assignCollectors(topology *rootdiffv1.Topology, now time.Time) {
	var relayIDs []uint32
	if len(topology.GetNodes()) >= wire.LargeClusterNodeCount {
		relayIDs = topology.RelayNodeIds
	}
	if slices.Equal(relayIDs, r.collectorIDs) {
		return
	}
	r.collectorIDs = relayIDs
	for shard := range r.table.entries {
		entry := &r.table.entries[shard]
		if collector := wire.ChooseRelay(uint64(shard), relayIDs); collector != entry.collector.nodeID {
			entry.collector, entry.backup = collectorState{collector, now.Add(collectorStartGrace)}, collectorState{}
		}
	}
}

// hasRemoteCollector reports whether this relay should get the shard of entry from another.
func (r *Relay) hasRemoteCollector(entry *tableEntry) bool {
	return entry.collector.nodeID != 0 && entry.collector.nodeID != r.config.NodeID
}

// planCollector requests shard from its collector and, if necessary, a backup, and reports whether that suffices.
func (r *Relay) planCollector(shard uint32, entry *tableEntry, now time.Time) bool {
	if !r.hasRemoteCollector(entry) {
		return false
	}
	// A relay that collects for another asks the replicas in any case, so that no two wait for each other.
	if r.requestFromCollector(shard, entry.collector, now) || entry.collectedCount > 0 {
		entry.backup = collectorState{}
		return entry.collectedCount == 0
	}
	if id := entry.backup.nodeID; id == 0 || id == r.config.NodeID || r.isCollectorSilent(id, now) {
		candidates := slices.DeleteFunc(slices.Clone(r.collectorIDs), func(id uint32) bool {
			return id == entry.collector.nodeID || r.isCollectorSilent(id, now)
		})
		entry.backup.nodeID = cmp.Or(wire.ChooseRelay(uint64(shard), candidates), r.config.NodeID)
		// Only the first backup gets time to answer, so that a series of silent ones delays nothing further.
		if id == 0 {
			entry.backup.confirmedAt = now
		}
	}
	return r.hasRemoteBackup(entry) && r.requestFromCollector(shard, entry.backup, now)
}

func (r *Relay) hasRemoteBackup(entry *tableEntry) bool {
	return entry.backup.nodeID != 0 && entry.backup.nodeID != r.config.NodeID
}

// requestFromCollector plans the request, and reports whether collector's confirmation is recent.
func (r *Relay) requestFromCollector(shard uint32, collector collectorState, now time.Time) bool {
	r.planRequest(feedKey{collector.nodeID, true}, shard)
	return now.Sub(collector.confirmedAt) <= r.getLeaderTimeout()+minFeedHeartbeatInterval+r.intervals.frame
}

func (r *Relay) isCollectorSilent(nodeID uint32, now time.Time) bool {
	f := r.feeds[feedKey{nodeID, true}]
	return f != nil && (f.isFailing || now.Sub(f.heardAt) > backupSilenceTimeout+r.getLagAllowance())
}

// startCollecting makes the relay keep shards current for another relay until stop is called. It returns
// a source's view of the root table.
func (r *Relay) startCollecting(shards []uint32) (roots rootReader, stop func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table.prepareEntries(r.config.GetTopology())
	if r.table.collected == nil {
		r.table.collected = NewSlots(uint32(len(r.table.entries)))
		for shard := range r.table.entries {
			if entry := &r.table.entries[shard]; entry.version != 0 {
				r.table.collected.Publish(uint32(shard), entry.root, entry.depths.getMinimumAfter(0))
			}
		}
	}
	addCount := func(count int) {
		for _, shard := range shards {
			r.table.entries[shard].collectedCount += count
		}
	}
	addCount(1)
	r.schedulePlan()
	return rootReader{r.table.collected, r.getCollectedStatus}, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		addCount(-1)
	}
}

func (r *Relay) getCollectedStatus(shard uint32) (_ ReplicaStatus, hosted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return ReplicaStatus{ConfirmedAt: r.table.entries[shard].confirmedAt}, true
}
