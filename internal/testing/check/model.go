package check

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"
)

// maxCandidateCount bounds the contents that one search tries for one root.
const maxCandidateCount = 20000

// observedRoot is a position of a shard that some client saw.
type observedRoot struct {
	Root
	// conflict is another hash that was seen at the same position.
	conflict    *Hash
	firstSeenAt time.Duration
	// deliveries holds the times at which it was received as a current root.
	deliveries []time.Duration
	// isExplained means that the write history allows contents with this root.
	isExplained bool
	// changedKeys lists the keys that differ from the previous observed root.
	changedKeys []string
}

type keyVersion struct {
	rootIndex int
	value     Hash
}

// shardModel holds the contents of a shard at every observed root. The contents come from the writes
// alone; the roots only select among the alternatives that the writes leave open.
type shardModel struct {
	history *History
	shard   uint32
	// writes is in issue order.
	writes []*Write
	// receipts has the receipts of applied writes that were not acknowledged. It is complete only with history.Final.
	receipts map[string]Hash
	// roots is in position order, and starts with the initial root.
	roots    []*observedRoot
	versions map[string][]keyVersion
	// entries holds every key that ever existed, in order, with its value at the root being explained.
	entries      []treeEntry
	entryIndexes map[string]int
	buffer       []treeEntry
}

// model is a History with its indexes.
type model struct {
	*History
	shards []*shardModel
}

func buildModel(history *History) *model {
	m := &model{History: history}
	observed := make([]map[Position]*observedRoot, history.ShardCount)
	observe := func(shard uint32, root Root, at time.Duration, isDelivery bool) {
		entry := observed[shard][root.Position]
		if entry == nil {
			entry = &observedRoot{Root: root, firstSeenAt: at}
			observed[shard][root.Position] = entry
		}
		if entry.Hash != root.Hash {
			entry.conflict = &root.Hash
		}
		entry.firstSeenAt = min(entry.firstSeenAt, at)
		if isDelivery {
			entry.deliveries = append(entry.deliveries, at)
		}
	}
	for shard := range uint32(history.ShardCount) {
		m.shards = append(m.shards, &shardModel{history: history, shard: shard, versions: map[string][]keyVersion{}})
		observed[shard] = map[Position]*observedRoot{}
		observe(shard, history.Initial[shard].Root, 0, false)
	}
	for shard, snapshot := range history.Final {
		observe(uint32(shard), snapshot.Root, history.Duration, false)
	}
	for _, write := range history.Writes {
		m.shards[write.Shard].writes = append(m.shards[write.Shard].writes, write)
	}
	for _, doorbell := range history.Doorbells {
		observe(doorbell.Shard, doorbell.Root, doorbell.At, true)
	}
	for _, read := range history.RootReads {
		observe(read.Shard, read.Root, read.Return, true)
	}
	for _, read := range history.TimeReads {
		observe(read.Shard, read.Root, read.Return, false)
	}
	for _, diff := range history.Diffs {
		for _, target := range diff.Targets {
			observe(diff.Shard, target, diff.Return, false)
		}
	}
	for _, copied := range history.ReconciledCopies {
		observe(copied.Shard, copied.Target, copied.At, false)
	}
	for _, follower := range history.Followers {
		for _, batch := range follower.Batches {
			observe(batch.Shard, batch.Target, batch.At, false)
		}
	}
	var workers sync.WaitGroup
	for shard, s := range m.shards {
		s.roots = slices.SortedFunc(maps.Values(observed[shard]), func(a, b *observedRoot) int { return a.Position.compare(b.Position) })
		initialIndex, _ := s.findRoot(history.Initial[shard].Root.Position)
		s.roots = s.roots[initialIndex:]
		s.loadReceipts()
		workers.Go(s.explainRoots)
	}
	workers.Wait()
	return m
}

func (s *shardModel) findRoot(position Position) (index int, found bool) {
	return slices.BinarySearchFunc(s.roots, position, func(root *observedRoot, position Position) int { return root.Position.compare(position) })
}

// loadReceipts takes the receipts from the final contents. Without those it takes them from
// the followers, which may be behind by any number of writes.
func (s *shardModel) loadReceipts() {
	if len(s.history.Final) > 0 {
		s.receipts = s.history.Final[s.shard].Contents
		return
	}
	s.receipts = map[string]Hash{}
	for _, follower := range s.history.Followers {
		for _, batch := range follower.Batches {
			if batch.Shard != s.shard || len(follower.Filter.Prefixes) > 0 || follower.Filter.KeysOnly {
				continue
			}
			for _, change := range batch.Changes {
				s.receipts[change.Key] = change.Value
			}
		}
	}
}

// hasReceipt reports whether a receipt proves that write, which was not acknowledged, was applied.
func (s *shardModel) hasReceipt(write *Write) bool { return s.receipts[write.Receipt] != Hash{} }

// mayHaveApplied reports whether write has an unknown outcome that no missing receipt rules out.
func (s *shardModel) mayHaveApplied(write *Write) bool {
	isResolved := write.Receipt != "" && (len(s.history.Final) > 0 || write.ReceiptMissedAt != 0)
	return write.Outcome == OutcomeUnknown && (!isResolved || s.hasReceipt(write))
}

// isOrderedBefore reports whether a must precede b, given that both were applied and share a key.
func isOrderedBefore(a, b *Write) bool {
	if a.IsPipelined || a.IsExpiry || b.IsExpiry {
		return a.ID < b.ID
	}
	return a.Outcome == OutcomeChanged && (a.Return < b.Call || b.Outcome == OutcomeChanged && a.Position.compare(b.Position) < 0)
}

type keyWrite struct {
	write *Write
	value Hash
}

// findLastWrites returns, per key, those of the applied writes that may have been the last.
func findLastWrites(applied ...[]*Write) map[string][]keyWrite {
	lastWrites := map[string][]keyWrite{}
	for _, write := range slices.Concat(applied...) {
		for _, operation := range write.Operations {
			last := lastWrites[operation.Key]
			if operation.IsCheck || slices.ContainsFunc(last, func(other keyWrite) bool { return isOrderedBefore(write, other.write) }) {
				continue
			}
			last = slices.DeleteFunc(last, func(other keyWrite) bool { return isOrderedBefore(other.write, write) })
			lastWrites[operation.Key] = append(last, keyWrite{write, operation.Value})
		}
	}
	return lastWrites
}

// iterateSubsets yields the prefixes of writes, and then every other subset of its last 16.
func iterateSubsets(writes []*Write) iter.Seq[[]*Write] {
	return func(yield func([]*Write) bool) {
		for count := range len(writes) + 1 {
			if !yield(writes[:count]) {
				return
			}
		}
		recent := writes[max(0, len(writes)-16):]
		for mask := uint(1); mask < 1<<len(recent); mask++ {
			var subset []*Write
			for remainder := mask; remainder != 0; remainder &= remainder - 1 {
				subset = append(subset, recent[bits.TrailingZeros(remainder)])
			}
			if !yield(subset) {
				return
			}
		}
	}
}

// iterateWriterPrefixes yields each prefix of the pipelined writes with each subset of the others. Only the former apply in issue order.
func iterateWriterPrefixes(writes []*Write) iter.Seq[[]*Write] {
	return func(yield func([]*Write) bool) {
		pipelined := slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool { return !write.IsPipelined })
		contended := slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool { return write.IsPipelined })
		for subset := range iterateSubsets(contended) {
			for count := range len(pipelined) + 1 {
				if !yield(slices.Concat(pipelined[:count], subset)) {
					return
				}
			}
		}
	}
}

// iterateAssignments yields each way to choose one last write per key. The map is reused.
func iterateAssignments(lastWrites map[string][]keyWrite) iter.Seq[map[string]Hash] {
	return func(yield func(map[string]Hash) bool) {
		keys := slices.Sorted(maps.Keys(lastWrites))
		assignment := make(map[string]Hash, len(keys))
		for choice := 0; ; choice++ {
			remainder := choice
			for _, key := range keys {
				alternatives := lastWrites[key]
				assignment[key] = alternatives[remainder%len(alternatives)].value
				remainder /= len(alternatives)
			}
			if remainder > 0 || !yield(assignment) {
				return
			}
		}
	}
}

// computeRootWith returns the root of the current contents with assignment applied.
func (s *shardModel) computeRootWith(assignment map[string]Hash) Hash {
	s.buffer = append(s.buffer[:0], s.entries...)
	for key, value := range assignment {
		s.buffer[s.entryIndexes[key]].hash = value
	}
	return computeRoot(slices.DeleteFunc(s.buffer, func(entry treeEntry) bool { return entry.hash == Hash{} }))
}

// findContents looks for contents with the given root among those that follow from the current ones by
// all of acknowledged and some of unknown. It returns the changed keys and the unknown writes used.
func (s *shardModel) findContents(root Hash, acknowledged, unknown []*Write, budget int) (assignment map[string]Hash, used []*Write, found bool) {
	if assignment, used, found = s.searchSubsets(root, acknowledged, iterateSubsets(unknown), budget); found {
		return assignment, used, true
	}
	return s.searchSubsets(root, acknowledged, iterateWriterPrefixes(unknown), budget)
}

// searchSubsets is findContents for the given subsets of the unknown writes. It tries at most budget contents.
func (s *shardModel) searchSubsets(root Hash, acknowledged []*Write, subsets iter.Seq[[]*Write], budget int) (assignment map[string]Hash, used []*Write, found bool) {
	for subset := range subsets {
		for assignment := range iterateAssignments(findLastWrites(acknowledged, subset)) {
			if s.history.IsShared || s.computeRootWith(assignment) == root {
				return assignment, subset, true
			}
			budget--
			if budget == 0 {
				return nil, nil, false
			}
		}
	}
	return nil, nil, false
}

// selectApplicable returns unknown without the expiries whose value the key neither has nor can get before the next root. The
// search would otherwise use one before its put, as a delete of an absent key, or after a rewrite.
func (s *shardModel) selectApplicable(acknowledged, unknown []*Write) []*Write {
	return slices.DeleteFunc(slices.Clone(unknown), func(expiry *Write) bool {
		if !expiry.IsExpiry {
			return false
		}
		key, value := expiry.Operations[0].Key, *expiry.Operations[0].IfValue
		return s.entries[s.entryIndexes[key]].hash != value && !slices.ContainsFunc(slices.Concat(acknowledged, unknown), func(write *Write) bool {
			return slices.ContainsFunc(write.Operations, func(operation Operation) bool { return operation.Key == key && operation.Value == value })
		})
	})
}

// explainRoots replays the writes in position order. On a shared cluster it replays only the pipelined
// writes, which need no root to resolve their order.
func (s *shardModel) explainRoots() {
	var acknowledged, unknown []*Write
	initial := s.history.Initial[s.shard].Contents
	s.entryIndexes = map[string]int{}
	for key := range initial {
		s.entryIndexes[key] = 0
	}
	for _, write := range s.writes {
		switch {
		case s.history.IsShared && !write.IsPipelined:
			continue
		case write.Outcome == OutcomeChanged:
			acknowledged = append(acknowledged, write)
		case s.mayHaveApplied(write):
			unknown = append(unknown, write)
		}
		for _, operation := range write.Operations {
			s.entryIndexes[operation.Key] = 0
		}
	}
	slices.SortStableFunc(acknowledged, func(a, b *Write) int { return a.Position.compare(b.Position) })
	for index, key := range slices.Sorted(maps.Keys(s.entryIndexes)) {
		s.entries, s.entryIndexes[key] = append(s.entries, newTreeEntry(0, key, Hash{})), index
	}
	s.applyAssignment(0, initial)

	budget := maxCandidateCount
	for index, root := range s.roots {
		count := sort.Search(len(acknowledged), func(i int) bool { return acknowledged[i].Position.compare(root.Position) > 0 })
		issuedCount := sort.Search(len(unknown), func(i int) bool { return unknown[i].Call > root.firstSeenAt })
		assignment, used, found := s.findContents(root.Hash, acknowledged[:count], s.selectApplicable(acknowledged[:count], unknown[:issuedCount]), budget)
		if found {
			used = slices.Clone(used)
			unknown = slices.DeleteFunc(unknown, func(write *Write) bool { return slices.Contains(used, write) })
		} else {
			// The promise is already violated, so later roots get a smaller search.
			budget = max(budget/2, 16)
			for assignment = range iterateAssignments(findLastWrites(acknowledged[:count])) {
				break
			}
		}
		root.isExplained = found
		s.applyAssignment(index, assignment)
		acknowledged = acknowledged[count:]
	}
}

func (s *shardModel) applyAssignment(rootIndex int, assignment map[string]Hash) {
	for key, value := range assignment {
		if entry := &s.entries[s.entryIndexes[key]]; entry.hash != value {
			entry.hash = value
			s.versions[key] = append(s.versions[key], keyVersion{rootIndex, value})
			s.roots[rootIndex].changedKeys = append(s.roots[rootIndex].changedKeys, key)
		}
	}
}

// getValue returns the value of key at a root. Index -1 is the empty shard.
func (s *shardModel) getValue(key string, rootIndex int) Hash {
	versions := s.versions[key]
	count := sort.Search(len(versions), func(i int) bool { return versions[i].rootIndex > rootIndex })
	if count == 0 {
		return Hash{}
	}
	return versions[count-1].value
}

// computeDiff returns the exact diff. A nil from is the empty shard. isKnown is false if the contents
// at either root are not, which the validator of roots reports.
func (s *shardModel) computeDiff(from *Root, to Root, filter Filter) (changes []Change, isKnown bool) {
	fromIndex := -1
	toIndex, found := s.findRoot(to.Position)
	if from != nil && found {
		fromIndex, found = s.findRoot(from.Position)
		found = found && s.roots[fromIndex].isExplained
	}
	if !found || !s.roots[toIndex].isExplained {
		return nil, false
	}
	keys := map[string]bool{}
	if from == nil {
		for key := range s.versions {
			keys[key] = true
		}
	} else {
		for _, root := range s.roots[min(fromIndex, toIndex)+1 : max(fromIndex, toIndex)+1] {
			for _, key := range root.changedKeys {
				keys[key] = true
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		change := Change{Kind: "update", Key: key, OldValue: s.getValue(key, fromIndex), Value: s.getValue(key, toIndex)}
		switch {
		case !filter.selectsKey(key) || change.OldValue == change.Value:
			continue
		case change.OldValue == Hash{}:
			change.Kind = "add"
		case change.Value == Hash{}:
			change.Kind = "delete"
		}
		if filter.KeysOnly {
			change.Value = Hash{}
		}
		if !filter.OldValues {
			change.OldValue = Hash{}
		}
		changes = append(changes, change)
	}
	return changes, true
}

// skipUnmatchedRoots returns the last observed position, from position on, before which no key of filter has changed. A follower with
// prefixes gets no batch for those roots.
func (s *shardModel) skipUnmatchedRoots(position Position, filter Filter) Position {
	index, found := s.findRoot(position)
	if !found || len(filter.Prefixes) == 0 {
		return position
	}
	for index+1 < len(s.roots) && !slices.ContainsFunc(s.roots[index+1].changedKeys, filter.selectsKey) {
		index++
	}
	return s.roots[index].Position
}

// newAcknowledgedPositionLookup returns a function that gives the highest position acknowledged before a time.
func (s *shardModel) newAcknowledgedPositionLookup() func(time.Duration) Position {
	writes := slices.DeleteFunc(slices.Clone(s.writes), func(write *Write) bool { return !write.isAcknowledged() })
	sort.Slice(writes, func(i, j int) bool { return writes[i].Return < writes[j].Return })
	highest := []Position{s.roots[0].Position}
	for index, write := range writes {
		highest = append(highest, slices.MaxFunc([]Position{highest[index], write.Position}, Position.compare))
	}
	return func(at time.Duration) Position {
		return highest[sort.Search(len(writes), func(i int) bool { return writes[i].Return >= at })]
	}
}
