package history

import (
	"errors"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Staging memory above these sizes is released when a publish uses less than a quarter of it.
const (
	retainedPendingWrites = 256
	retainedPendingBytes  = 64 << 10
)

// maxUnreportedTreeBytes bounds the nodes that lookups load between two checks of the tree budget.
const maxUnreportedTreeBytes = 256 << 10

// pendingWrites holds the last write to each key since the last publish.
type pendingWrites struct {
	keys         keyTable
	writes       []pendingWrite // by key index
	values       []byte
	minimumDepth uint8
}

type pendingWrite struct {
	before      tree.Value // as published; Locator is 0 if the key was absent
	after       tree.Value // without a Locator
	valueOffset int
	isDelete    bool
}

func (p *pendingWrites) find(key []byte) *pendingWrite {
	if index, found := p.keys.findIndex(key); found {
		return &p.writes[index]
	}
	return nil
}

func (p *pendingWrites) getValue(write *pendingWrite) []byte {
	return p.values[write.valueOffset:][:write.after.Size]
}

func (w *pendingWrite) isNetChange() bool {
	if w.before.Locator == 0 {
		return !w.isDelete
	}
	return w.isDelete || w.before.Hash != w.after.Hash
}

// Lookup returns the hash of key's value, including unpublished writes.
func (s *Store) Lookup(key []byte) (valueHash tree.Hash, found bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, value, found, err := s.findLatest(key)
	return value.Hash, found, err
}

// findLatest returns the value of key, and its pending write if it has one. It requires s.mutex.
func (s *Store) findLatest(key []byte) (write *pendingWrite, value tree.Value, found bool, err error) {
	if s.err != nil {
		return nil, value, false, s.err
	}
	if write = s.pending.find(key); write != nil {
		return write, write.after, !write.isDelete, nil
	}
	if !s.loader.nonblocking && int64(s.tree.MemoryBytes()) > s.treeBytes+maxUnreportedTreeBytes {
		s.limitTreeMemory()
	}
	if value, found, err = s.tree.Get(key); err != nil || !found {
		return nil, tree.Value{}, false, classifyTreeError(err)
	}
	return nil, value, true, nil
}

// Put sets key to value and reports whether that changed it. It retains neither argument.
func (s *Store) Put(key, value []byte, depth uint8) (changed bool, err error) {
	return s.stageWrite(key, value, tree.Value{Hash: tree.HashValue(value), Size: uint32(len(value)), Depth: depth}, false)
}

// Delete removes key and reports whether it existed.
func (s *Store) Delete(key []byte, depth uint8) (changed bool, err error) {
	return s.stageWrite(key, nil, tree.Value{Depth: depth}, true)
}

func (s *Store) stageWrite(key, value []byte, after tree.Value, isDelete bool) (changed bool, err error) {
	if err := wire.ValidateKey(key); err != nil {
		return false, err
	}
	if err := wire.CheckSize("value size in bytes", len(value), wire.MaxValueBytes); err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	write, latest, found, err := s.findLatest(key)
	if err != nil || isDelete && !found || !isDelete && found && latest.Hash == after.Hash {
		return false, err
	}
	pending := &s.pending
	if len(pending.writes) == 0 || after.Depth < pending.minimumDepth {
		pending.minimumDepth = after.Depth
	}
	if write == nil {
		pending.keys.insert(key)
		pending.writes = append(pending.writes, pendingWrite{before: latest})
		write = &pending.writes[len(pending.writes)-1]
	}
	if after.Size <= write.after.Size {
		copy(pending.getValue(write), value)
	} else {
		write.valueOffset, pending.values = len(pending.values), append(pending.values, value...)
	}
	write.after, write.isDelete = after, isDelete
	return true, nil
}

// Publish records a root at position, even if the net change is empty, and marks the previous root
// as superseded at clockMs. minimumDepth covers the writes since the last publish. If position is
// not past the current root's, no write may be pending and Publish returns the current root.
//
// Publish blocks only while the disk is far behind the writes.
func (s *Store) Publish(position wire.Position, clockMs uint64) (root wire.Root, minimumDepth uint8, err error) {
	s.throttleWriter()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return root, 0, s.err
	}
	active := &s.active
	if position.Compare(active.Root.Position) <= 0 {
		if count := len(s.pending.writes); count > 0 {
			return root, 0, fmt.Errorf("publish %d writes: expected a position after %s, actual %s", count, active.Root.Position, position)
		}
		return active.Root, 0, nil
	}
	if size := active.records.Len() + len(s.pending.values); size > maxRecordBytes {
		return root, 0, fmt.Errorf("publish: %d unflushed bytes exceed the limit of %d", size, maxRecordBytes)
	}

	previousBytes := active.getMemoryBytes()
	set := &changeSet{from: active.Root, supersededMs: max(clockMs, active.ClockMs)}
	s.recordPendingWrites(&set.changeList)
	active.sets = append(active.sets, set)
	active.setBytes += set.getMemoryBytes()
	s.environment.unflushedBytes.Add(active.getMemoryBytes() - previousBytes)
	if err := s.tree.Apply(s.edits); err != nil {
		s.err = classifyTreeError(err)
		return root, 0, s.err
	}
	active.Root, active.ClockMs = wire.Root{Position: position, Hash: s.tree.Root()}, set.supersededMs
	s.updateView(func(next *view) { next.active = *active })

	minimumDepth = s.pending.minimumDepth
	s.resetPendingWrites()
	s.limitTreeMemory()
	return active.Root, minimumDepth, nil
}

// recordPendingWrites stores the values of the net changes, and fills list and s.edits in key order.
func (s *Store) recordPendingWrites(list *changeList) {
	pending, active := &s.pending, &s.active
	list.entries, list.keys = make([]changeEntry, 0, len(pending.writes)), make([]byte, 0, len(pending.keys.keys))
	s.edits = s.edits[:0]
	for _, index := range pending.keys.sortIndexes() {
		key, write := pending.keys.getKey(index), &pending.writes[index]
		if !write.isNetChange() {
			continue
		}
		if write.before.Locator != 0 {
			active.KeyCount--
			active.LiveBytes -= uint64(len(key)) + uint64(write.before.Size)
		}
		if !write.isDelete {
			write.after.Locator = makeLocator(active.Number, active.records.Len())
			active.records.Append(pending.getValue(write))
			active.KeyCount++
			active.LiveBytes += uint64(len(key)) + uint64(write.after.Size)
		}
		list.append(key, transition{makeValueRef(write.before), makeValueRef(write.after), write.after.Depth})
		s.edits = append(s.edits, tree.Edit{Key: key, Value: write.after, Delete: write.isDelete})
		s.interval.changeCount++
		s.interval.payloadBytes += uint64(len(key)) + uint64(write.after.Size)
		s.interval.garbageBytes += uint64(len(key)) + uint64(write.before.Size)
	}
}

func (s *Store) resetPendingWrites() {
	pending := &s.pending
	if cap(pending.writes) > max(retainedPendingWrites, 4*len(pending.writes)) || cap(pending.values) > max(retainedPendingBytes, 4*len(pending.values)) {
		s.pending, s.edits = pendingWrites{}, nil
		return
	}
	pending.keys.reset()
	pending.writes, pending.values, pending.minimumDepth = pending.writes[:0], pending.values[:0], 0
}

// classifyTreeError makes the tree's corruption errors match ErrCorrupt.
func classifyTreeError(err error) error {
	if err != nil && errors.Is(err, tree.ErrCorruptNode) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
