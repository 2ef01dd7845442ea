package doorbell

import "slices"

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
				r.table.collected.PublishWithDepths(uint32(shard), entry.root, slices.Clone(entry.generationDepths))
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
	return ReplicaStatus{ConfirmedAt: r.table.entries[shard].collectedAt}, true
}
