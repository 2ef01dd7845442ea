package bench

import (
	"cmp"
	"math"
	"slices"
)

// writerOutcomes holds the outcomes of one writer's requests until the next report.
type writerOutcomes struct {
	outcomes []outcome
	// Unscheduled writes are only counted, and raise the last generation of their shard and group.
	bulkWriteCount uint64
	// bulkIndexes has, by shard and group, the index of that generation in outcomes.
	bulkIndexes map[uint32]int
}

// recordWrite records the acknowledgement of write. It needs w.mutex.
func (w *writer) recordWrite(write *pendingWrite, generation uint64, changesState bool, endUs int64) {
	first, o := write.Operation, &w.outcomes
	if write.segment == nil {
		if o.bulkWriteCount++; changesState {
			o.raiseBulkGeneration(outcome{generation: generation, group: first.Group, kind: outcomeFurtherKey, changesState: true, shard: first.Shard})
		}
		return
	}
	kind := outcomeWrite
	for part := write; part != nil; part = part.next {
		o.outcomes = append(o.outcomes, outcome{generation, write.scheduledUs, endUs, part.Group, write.segment.Phase, kind, changesState, first.Shard})
		kind = outcomeFurtherKey
	}
}

func (o *writerOutcomes) raiseBulkGeneration(latest outcome) {
	key := uint32(latest.shard)<<16 | uint32(latest.group)
	if index, isFound := o.bulkIndexes[key]; isFound {
		o.outcomes[index].generation = max(o.outcomes[index].generation, latest.generation)
		return
	}
	if o.bulkIndexes == nil {
		o.bulkIndexes = map[uint32]int{}
	}
	o.bulkIndexes[key], o.outcomes = len(o.outcomes), append(o.outcomes, latest)
}

// recordOutcome records the end of a request that is not an acknowledged write. It needs w.mutex.
func (w *writer) recordOutcome(shard uint16, kind outcomeKind, segment *loadSegment, scheduledUs, endUs int64) {
	w.outcomes.outcomes = append(w.outcomes.outcomes, outcome{scheduledUs: scheduledUs, endUs: endUs, phase: segment.Phase, kind: kind, shard: shard})
}

// swapOutcomes moves the outcome of every request that has ended into taken, whose buffer the writer reuses.
func (w *writer) swapOutcomes(taken *writerOutcomes) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkCompletions()
	*taken, w.outcomes = w.outcomes, writerOutcomes{outcomes: taken.outcomes[:0]}
}

// outcomeSorter merges the outcomes of all writers. Their acknowledgements interleave, and a timeline needs the order of the generations.
type outcomeSorter struct {
	byShard [][]outcome
	sorted  []outcome
	offsets []int
}

func (s *outcomeSorter) addOutcomes(outcomes []outcome, shardCount int) {
	if s.byShard == nil {
		s.byShard = make([][]outcome, shardCount)
	}
	for index := range outcomes {
		list := &s.byShard[outcomes[index].shard]
		*list = append(*list, outcomes[index])
	}
}

// encodeByShard returns and forgets the added outcomes.
func (s *outcomeSorter) encodeByShard(shardCount int) [][]byte {
	encoded := make([][]byte, shardCount)
	for shard, outcomes := range s.byShard {
		encoded[shard], s.byShard[shard] = encodeOutcomes(s.sortByGeneration(outcomes)), outcomes[:0]
	}
	return encoded
}

// sortByGeneration is stable. It counts, because the outcomes of one report have few generations besides 0.
func (s *outcomeSorter) sortByGeneration(outcomes []outcome) []outcome {
	base, last := uint64(math.MaxUint64), uint64(0)
	for index := range outcomes {
		base, last = min(base, outcomes[index].generation-1), max(last, outcomes[index].generation)
	}
	if last == 0 || last-base > uint64(8*len(outcomes)) {
		slices.SortStableFunc(outcomes, func(a, b outcome) int { return cmp.Compare(a.generation, b.generation) })
		return outcomes
	}
	getRank := func(index int) uint64 { return max(outcomes[index].generation, base) - base }
	s.offsets, s.sorted = append(s.offsets[:0], make([]int, last-base+2)...), slices.Grow(s.sorted[:0], len(outcomes))[:len(outcomes)]
	for index := range outcomes {
		s.offsets[getRank(index)+1]++
	}
	for rank := 1; rank < len(s.offsets); rank++ {
		s.offsets[rank] += s.offsets[rank-1]
	}
	for index := range outcomes {
		offset := &s.offsets[getRank(index)]
		s.sorted[*offset] = outcomes[index]
		*offset++
	}
	return s.sorted
}
