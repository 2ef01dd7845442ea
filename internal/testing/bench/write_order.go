package bench

// One client's writes to a shard apply in the order of their sending, but their callbacks can run in another: after a failover,
// a node may refuse the retry of one batch and answer the next from its session. So whatever depends on the order of the writes
// waits for the earlier ones to end. The versions of an activeKey do not, since they only count acknowledgements.

// reorderedDetail counts the acknowledgements that preceded the end of an earlier write to their shard.
const reorderedDetail = "reordered_acknowledgements"

// shardOrder is the state of one writer's writes to one shard.
type shardOrder struct {
	// sentCount belongs to the sender. writer.mutex guards the other fields.
	sentCount, retiredCount uint32
	// lastGeneration is that of the last acknowledged write that is retired.
	lastGeneration uint64
}

// writeID names the write that a writer sent to shard after sequence others.
type writeID struct {
	shard    uint16
	sequence uint32
}

// retireInOrder retires the write of end and its waiting successors, unless an earlier write has yet to end. It needs w.mutex.
func (w *writer) retireInOrder(end *completion) {
	shard := end.write.Shard
	order := &w.shardOrders[shard]
	if end.write.sequence != order.retiredCount {
		if end.err == nil {
			w.pool.reorderedCount.Add(1)
		}
		w.earlyCompletions[writeID{shard, end.write.sequence}] = *end
		return
	}
	for w.retireWrite(order, end); len(w.earlyCompletions) > 0; {
		id := writeID{shard, order.retiredCount}
		next, found := w.earlyCompletions[id]
		if !found {
			return
		}
		delete(w.earlyCompletions, id)
		w.retireWrite(order, &next)
	}
}

// retireWrite checks the position of an acknowledged write and adds it to the journal, and recycles any write.
func (w *writer) retireWrite(order *shardOrder, end *completion) {
	pool, write := w.pool, end.write
	order.retiredCount++
	if end.err == nil {
		if end.generation < order.lastGeneration && pool.info.HasNetDiffs {
			pool.violations.report("write to key %q: expected at least generation %d, that of an earlier write to shard %d, actual %d",
				pool.data.AppendKey(nil, write.Number), order.lastGeneration, write.Shard, end.generation)
		}
		order.lastGeneration = end.generation
		if shard := &pool.shards[write.Shard]; pool.hasJournal && end.isChanged {
			shard.mutex.Lock()
			for part := write; part != nil; part = part.next {
				shard.journal = append(shard.journal, journalEntry{uint32(end.generation), part.Number, part.PreviousVersion, part.Version})
			}
			shard.mutex.Unlock()
		}
	}
	for part := write; part != nil; part = part.next {
		w.freeWrites = append(w.freeWrites, part)
	}
}
