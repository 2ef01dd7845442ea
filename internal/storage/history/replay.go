package history

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// replayLookupCount bounds the leaves that a restart loads between two checks of the tree budget.
var replayLookupCount = failpoint.SelectLimit(2048, 16)

// replayBatchBytes bounds the keys and values that a restart holds in memory at once.
var replayBatchBytes = failpoint.SelectLimit(4<<20, 64<<10)

// yieldProcessor follows each few milliseconds of a replay. A restarting node runs more replays than it has processors,
// and each read of its log and each message of its elections would wait for a whole time slice of all of them.
func yieldProcessor() { runtime.Gosched() }

// replayBatch holds the edits of one step of restoreTree. A node opens hundreds of stores, which share a few batches.
type replayBatch struct {
	keys   []byte
	values valueBatch
	edits  []tree.Edit
	hasher tree.ValueHasher
}

var replayBatchPool = sync.Pool{New: func() any {
	return &replayBatch{values: valueBatch{data: make([]byte, 0, replayBatchBytes)}}
}}

// readEdits replaces the batch with the next changes of tail.
func (b *replayBatch) readEdits(r *reader, tail *plan) error {
	b.keys, b.edits = b.keys[:0], b.edits[:0]
	b.values.clearValues()
	for tail.hasNext() && len(b.keys)+len(b.values.data) < replayBatchBytes {
		next, err := tail.next(&b.keys)
		if err != nil {
			return err
		}
		if next.isPlaceholder {
			continue
		}
		if len(b.edits)%replayLookupCount == 0 {
			yieldProcessor()
		}
		b.values.add(r, next.key, next.after)
		value := tree.Value{Locator: next.after.locator, Size: next.after.size, Depth: next.depth}
		if next.after.runNumber != 0 {
			value.Locator = makeLocator(r.view.runs[next.after.runNumber-1].End.Number, 0) | mergedOffset
		}
		b.edits = append(b.edits, tree.Edit{Key: next.key, Value: value, Delete: !next.after.isPresent()})
	}
	data, err := b.values.read(r)
	if err != nil {
		return err
	}
	yieldProcessor()
	for index := range b.edits {
		value := &b.edits[index].Value
		b.hasher.Add(data[:value.Size], &value.Hash)
		data = data[value.Size:]
	}
	b.hasher.Finish()
	return nil
}

// restoreTree applies the segments after the last checkpoint to its tree, and verifies the root.
// state is that of the last flush. The store is not shared yet, so s.mutex is not needed.
func (s *Store) restoreTree(r *reader, state []byte) error {
	s.isReplaying, s.interval.startedAt = true, time.Now()
	r.startScan()
	checkpoint := r.view.findCheckpointBefore(s.active.Number)
	s.tree, s.interval.startMs = tree.Open(checkpoint.getTreeRef(), &s.loader), checkpoint.ClockMs
	for _, file := range r.view.files[r.view.findFileIndex(checkpoint.Number+1):] {
		s.interval.segmentCount++
		s.interval.changeCount += file.ChangeCount
		s.interval.payloadBytes += file.PayloadBytes
		s.interval.garbageBytes += file.PayloadBytes
	}
	// The deleted values lie in earlier files.
	s.interval.garbageBytes += checkpoint.LiveBytes - min(checkpoint.LiveBytes, s.active.LiveBytes)

	var tail plan
	from, to := locateBoundary(checkpoint), locatedRoot{point: point{number: s.active.Number}, root: s.active.Root}
	start, err := tail.addRuns(r, from, to, false)
	if err != nil {
		return err
	}
	if err := tail.addChangeSets(r, start, to.point); err != nil {
		return err
	}
	if err := tail.seek(tree.Range{}); err != nil {
		return err
	}
	for tail.hasNext() {
		batch := replayBatchPool.Get().(*replayBatch)
		if err := batch.readEdits(r, &tail); err != nil {
			return err
		}
		if err := s.replayEdits(batch.edits); err != nil {
			return classifyTreeError(err)
		}
		replayBatchPool.Put(batch)
		if s.active.getMemoryBytes() >= failpoint.SelectLimit(s.environment.policy.maxMemtableBytes, 16<<10) {
			s.flushEvictedNodes(state)
		}
	}
	if expected, actual := s.active.Root, s.tree.Root(); actual != expected.Hash {
		return fmt.Errorf("%w: expected root %s, actual %s", ErrCorrupt, expected, actual)
	}
	s.isReplaying = false
	s.updatePendingCheckpoint()
	if s.active.records.Len() > 0 {
		s.flushEvictedNodes(state)
	}
	return nil
}

func (s *Store) replayEdits(edits []tree.Edit) error {
	for batch := range slices.Chunk(edits, replayLookupCount) {
		for index := range batch {
			if batch[index].Delete {
				s.interval.deleteCount++
			}
		}
		yieldProcessor()
		if err := s.tree.Apply(batch); err != nil {
			return err
		}
		if err := s.evictToFreeMemory(); err != nil {
			return err
		}
	}
	return nil
}

// evictToFreeMemory limits a restarting tree to the part of the budget that no other store uses. Its
// share is not known yet, and the changes since its checkpoint may modify far more than would fit.
func (s *Store) evictToFreeMemory() error {
	s.reportTreeBytes()
	trees, previousBytes := s.environment.getTreeBudget(), s.active.getMemoryBytes()
	if !trees.isExceeded() {
		return nil
	}
	err := s.tree.Evict(int(max(s.treeBytes-(trees.usedBytes-trees.limitBytes), 0)), nodeWriter{&s.active})
	s.reportTreeBytes()
	s.environment.unflushedBytes.Add(s.active.getMemoryBytes() - previousBytes)
	s.updateView(func(next *view) { next.active = s.active })
	return err
}

// flushEvictedNodes writes a segment that repeats the root and the state of the previous one. A
// restart must succeed on a full disk, so after a failure the segment waits for the next Flush.
func (s *Store) flushEvictedNodes(state []byte) {
	done := make(chan error)
	s.Flush(state, func(err error) { done <- err })
	if err := <-done; err != nil {
		s.environment.config.Logger.Warn("flush during restart failed", "directory", s.directory, "error", err)
	}
	s.updateView(func(next *view) { next.dropMemtables(next.getDurableNumber()) })
}
