package doorbell

import (
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

// In a large cluster, each shard has one collector: a relay that gets the shard from its replicas and
// passes it on to the other relays. A leader then feeds one relay instead of all. A relay asks the
// replicas itself while the collector is late. See journal/scale.md.

// collectorStartGrace is the time that a new collector gets to dial its shards' leaders.
const collectorStartGrace = 300 * time.Millisecond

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
		if collector := wire.ChooseRelay(uint64(shard), relayIDs); collector != entry.collector {
			entry.collector, entry.collectorConfirmedAt = collector, now.Add(collectorStartGrace)
		}
	}
}

// hasRemoteCollector reports whether this relay should get the shard of entry from another.
func (r *Relay) hasRemoteCollector(entry *tableEntry) bool {
	// Relays can disagree on the collector, and must then not wait for each other.
	return entry.collector != 0 && entry.collector != r.config.NodeID && entry.collectedCount == 0
}

// planCollector requests shard from its collector, and reports whether that suffices.
func (r *Relay) planCollector(shard uint32, entry *tableEntry, now time.Time) bool {
	if !r.hasRemoteCollector(entry) {
		return false
	}
	r.planRequest(feedKey{entry.collector, true}, shard)
	return now.Sub(entry.collectorConfirmedAt) <= r.getLeaderTimeout()+minFeedHeartbeatInterval+r.intervals.frame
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
