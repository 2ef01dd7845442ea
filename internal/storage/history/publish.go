package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Publish records a root at position, even if the net change is empty, and marks the previous root
// as superseded at clockMs. minimumDepth covers the writes since the last publish. If position is
// not past the current root's, no write may be pending and Publish returns the current root.
//
// Publish blocks only while the disk is far behind the writes.
func (s *Store) Publish(position wire.Position, clockMs uint64) (root wire.Root, minimumDepth uint8, err error) {
	return s.publishRoot(s.active.Root, position, clockMs)
}

// PublishAfterStep is Publish for a store that replays one large change set in steps, and whose current root is the end
// of such a step. No other replica has that root, so it is recorded without its hash, and is never listed or diffed.
func (s *Store) PublishAfterStep(position wire.Position, clockMs uint64) (root wire.Root, minimumDepth uint8, err error) {
	return s.publishRoot(wire.Root{Position: s.active.Root.Position}, position, clockMs)
}

// publishRoot records the current root as previous.
func (s *Store) publishRoot(previous wire.Root, position wire.Position, clockMs uint64) (root wire.Root, minimumDepth uint8, err error) {
	s.throttleWriter()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return root, 0, s.err
	}
	active := &s.active
	if order := position.Compare(active.Root.Position); order == 0 || order < 0 && !failpoint.IsActive("generation_reset") {
		if count := s.getStagedCount(); count > 0 {
			return root, 0, fmt.Errorf("publish %d writes: expected a position after %s, actual %s", count, active.Root.Position, position)
		}
		return active.Root, 0, nil
	}
	if position.Generation <= active.Root.Generation && !failpoint.IsActive("generation_reset") {
		return root, 0, fmt.Errorf("publish: expected a generation after %d, actual %d", active.Root.Generation, position.Generation)
	}
	if s.staging == nil {
		s.staging = stagingPool.Get().(*stagingArea)
	}
	if size := active.records.Len() + len(s.staging.values); size > maxRecordBytes {
		return root, 0, fmt.Errorf("publish: %d unflushed bytes exceed the limit of %d", size, maxRecordBytes)
	}

	previousBytes := active.getMemoryBytes()
	supersededMs := max(clockMs, active.ClockMs)
	active.appendSet(previous, supersededMs, len(s.staging.writes), len(s.staging.keys.keys), s.recordPendingWrites)
	err = s.tree.Apply(s.staging.edits)
	if err == nil {
		err = s.advanceCheckpoint(len(s.staging.edits))
	}
	if err == nil {
		err = s.limitTreeMemory(nodeWriter{active})
	}
	s.environment.unflushedBytes.Add(active.getMemoryBytes() - previousBytes)
	if err != nil {
		s.err = classifyTreeError(err)
		return root, 0, s.err
	}
	active.Root, active.ClockMs = wire.Root{Position: position, Hash: s.tree.Root()}, supersededMs
	s.updateView(func(next *view) { next.active = *active })

	s.addReplayWork(len(s.staging.edits))
	minimumDepth, s.lastStagedKeyCount = s.staging.minimumDepth, min(len(s.staging.writes), maxExpectedKeyCount)
	s.releaseStaging()
	return active.Root, minimumDepth, nil
}

// recordPendingWrites stores the last value of each staged key, even if it equals the published one, and appends it to list and
// the edits in key order.
func (s *Store) recordPendingWrites(list *changeList) {
	pending, active := s.staging, &s.active
	prefetch.ReadSlice(pending.keys.ends)
	order := pending.keys.sortIndexesByRank(func(index int) uint64 {
		prefetch.Read(&pending.writes[min(index+2*prefetchDistance, len(pending.writes)-1)])
		return pending.writes[index].path.Rank()
	})
	edits := slices.Grow(pending.edits[:0], len(order))
	for position := -prefetchDistance; position < len(order); position++ {
		if ahead := position + prefetchDistance; ahead < len(order) {
			pending.prefetchWrite(order[ahead])
		}
		if position < 0 || !pending.writes[order[position]].isStaged {
			continue
		}
		key, write := pending.keys.getKey(order[position]), &pending.writes[order[position]]
		if write.before.isPresent() {
			active.KeyCount--
			active.LiveBytes -= uint64(len(key)) + uint64(write.before.size)
		}
		if !write.isAbsent || write.before.isPresent() {
			edits = edits[:len(edits)+1]
			edit := &edits[len(edits)-1]
			edit.Key, edit.Value, edit.Delete, edit.Path = key, write.after, write.isAbsent, write.path
		}
		after := makeValueRef(write.after)
		if !write.isAbsent {
			after.locator = makeLocator(active.Number, active.records.Len())
			edits[len(edits)-1].Value.Locator = after.locator
			active.records.Append(pending.getValue(write))
			active.KeyCount++
			active.LiveBytes += uint64(len(key)) + uint64(after.size)
		}
		list.appendChange(key, transition{write.before, after, write.after.Depth})
		s.interval.changeCount++
		if write.isAbsent {
			s.interval.deleteCount++
		}
		active.publishedBytes += uint64(len(key)) + uint64(after.size)
		s.interval.payloadBytes += uint64(len(key)) + uint64(after.size)
		s.interval.garbageBytes += uint64(len(key)) + uint64(write.before.size)
	}
	pending.edits = edits
}

// classifyTreeError makes the tree's corruption errors match ErrCorrupt.
func classifyTreeError(err error) error {
	if err != nil && errors.Is(err, tree.ErrCorruptNode) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
