package bench

import (
	"cmp"
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// journalEntry is an acknowledged change of a key after the initial records. With the digests of those
// records, a shard's entries determine every diff and snapshot from the end of the load on.
type journalEntry struct{ generation, number, previousVersion, version uint32 }

// digestRecords passes records through to w.sendBulk, and adds them to the pool's initial digests.
func (w *writer) digestRecords(records iter.Seq[dataset.Operation]) iter.Seq[dataset.Operation] {
	return func(yield func(dataset.Operation) bool) {
		p := w.pool
		partial := make([]RangeDigests, p.countTimelines())
		for record := range records {
			if !yield(record) {
				return
			}
			// The sender's buffers still hold the record.
			keyRange, fingerprint := findKeyRange(w.key), computeFingerprint(xxhash.Sum64(w.key), w.value)
			partial[record.Shard][keyRange] += fingerprint
			if record.Group != dataset.AllKeys {
				partial[p.getTimelineIndex(record.Group, uint32(record.Shard))][keyRange] += fingerprint
			}
		}
		for index := range partial {
			for keyRange, digest := range partial[index] {
				atomic.AddUint64(&p.initialDigests[index][keyRange], digest)
			}
		}
	}
}

// forEachIndex calls the result of newAction, which each of its goroutines calls once, with every index below count.
func forEachIndex(count int, newAction func() func(index int)) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			action := newAction()
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				action(index)
			}
		})
	}
	workers.Wait()
}

// CheckDiffs reports each wrong diff as a violation, and counts the exact ones. It skips the shards that
// had a failed write, whose journal may be incomplete. No load may be running.
func (p *writerPool) CheckDiffs(diffs []DiffDigest, exactCount *int) error {
	forEachIndex(len(p.shards), func() func(int) {
		return func(shard int) {
			// A key's entries are in order already, and those of one generation must stay so.
			slices.SortStableFunc(p.shards[shard].journal, func(a, b journalEntry) int { return cmp.Compare(a.generation, b.generation) })
		}
	})
	var count atomic.Int64
	forEachIndex(len(diffs), func() func(int) {
		replayer := &journalReplayer{pool: p}
		return func(index int) {
			diff := &diffs[index]
			if p.shards[diff.Shard].hasFailedWrite.Load() {
				return
			}
			for keyRange, expected := range replayer.computeDigests(diff) {
				if expected != diff.Digests[keyRange] {
					p.violations.report("consumer %d, shard %d: the diff from generation %d to %d is wrong in the key range from %q",
						diff.Consumer, diff.Shard, diff.FromGeneration, diff.ToGeneration, rangeStarts[keyRange])
					return
				}
			}
			count.Add(1)
		}
	})
	*exactCount = int(count.Load())
	return nil
}

// journalReplayer holds one goroutine's buffers.
type journalReplayer struct {
	pool *writerPool
	// order holds a key's number in the high half, and the index of its entry in the low half.
	order  []uint64
	change client.Change
}

// listNetChanges yields, for each key of diff that ends with another version than it began with, both versions.
func (j *journalReplayer) listNetChanges(diff *DiffDigest) iter.Seq[journalEntry] {
	journal := j.pool.shards[diff.Shard].journal
	countUpTo := func(generation uint64) int {
		return sort.Search(len(journal), func(index int) bool { return uint64(journal[index].generation) > generation })
	}
	j.order = j.order[:0]
	for index, end := countUpTo(diff.FromGeneration), countUpTo(diff.ToGeneration); index < end; index++ {
		if number := journal[index].number; diff.Group == dataset.AllKeys || diff.Group == j.pool.data.GetGroup(number) {
			j.order = append(j.order, uint64(number)<<32|uint64(index))
		}
	}
	slices.Sort(j.order)
	return func(yield func(journalEntry) bool) {
		for index := 0; index < len(j.order); {
			net := journal[uint32(j.order[index])]
			for index++; index < len(j.order) && uint32(j.order[index]>>32) == net.number; index++ {
				net.version = journal[uint32(j.order[index])].version
			}
			if net.version != net.previousVersion && !yield(net) {
				return
			}
		}
	}
}

// computeDigests returns the digests that diff must have.
func (j *journalReplayer) computeDigests(diff *DiffDigest) (digests RangeDigests) {
	data, change, isSnapshot := j.pool.data, &j.change, diff.FromGeneration == 0
	if isSnapshot {
		digests = j.pool.initialDigests[j.pool.getTimelineIndex(diff.Group, diff.Shard)]
	}
	for net := range j.listNetChanges(diff) {
		change.Kind, change.Key, change.Value, change.OldValue = client.ChangeDelete, data.AppendKey(change.Key[:0], net.number), change.Value[:0], change.OldValue[:0]
		if net.version != 0 {
			change.Kind, change.Value = client.ChangeUpdate, data.AppendValue(change.Value, net.number, net.version)
		}
		if net.previousVersion == 0 {
			change.Kind = client.ChangeAdd
		} else if isSnapshot || diff.HasOldValues {
			change.OldValue = data.AppendValue(change.OldValue, net.number, net.previousVersion)
		}
		digest := &digests[findKeyRange(change.Key)]
		if !isSnapshot {
			*digest += computeChangeFingerprint(change, diff.HasOldValues)
			continue
		}
		if net.version != 0 {
			*digest += computeFingerprint(xxhash.Sum64(change.Key), change.Value)
		}
		if net.previousVersion != 0 {
			*digest -= computeFingerprint(xxhash.Sum64(change.Key), change.OldValue)
		}
	}
	return digests
}
