package history

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// A step writes a fraction of policy.checkpointStepBytes, and 2 to 8 nodes for each one that its publish
// has dirtied. Smaller steps delay writes less, but leave more nodes to the final flush, so the
// ratio grows with the checkpoint.
const (
	baseStepDivisor            = 16
	typicalNodeBytes           = 1 << 10
	minStepRatio, maxStepRatio = 2, 8
)

// While the disk keeps up, a pass takes at most about maxPassDuration, however few publishes there are. A restart
// would otherwise replay a burst of writes long after its end. One step makes up for at most maxStepInterval.
const maxPassDuration, maxStepInterval = 2 * time.Second, 100 * time.Millisecond

// checkpointProgress tracks a large checkpoint. Its nodes are written in one pass over the keys, a
// step after each publish or AdvanceCheckpoint, so that no single step delays the writer for long. The flush that ends it
// writes the nodes that were modified behind the pass.
type checkpointProgress struct {
	isStarted, isFinished bool
	nextKey               []byte
	stepRatio             int
	initialDirtyBytes     int
	steppedAt             time.Time
}

// nodeWriter appends the nodes of a checkpoint or an eviction to a memtable.
type nodeWriter struct{ table *memtable }

func (w nodeWriter) WriteNode(encoded []byte) (tree.Locator, error) {
	records := &w.table.records
	if size := records.Len() + len(encoded); size > maxRecordBytes {
		return 0, fmt.Errorf("checkpoint: %d unflushed bytes exceed the limit of %d", size, maxRecordBytes)
	}
	locator := makeLocator(w.table.Number, records.Len())
	var header [nodeHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], uint32(len(encoded)))
	records.Append(header[:])
	records.Append(encoded)
	return locator, nil
}

// advanceCheckpoint runs the next step of a checkpoint that is due, and large or periodic. changeCount is that of
// the publish. It requires s.mutex, and the caller must update the view before it uses the tree again.
func (s *Store) advanceCheckpoint(changeCount int) (err error) {
	progress, stepBytes := &s.interval.checkpoint, s.environment.policy.checkpointStepBytes
	s.updatePendingCheckpoint()
	if progress.isFinished || !progress.isStarted && (s.tree.DirtyBytes() <= stepBytes && !s.isPeriodicCheckpointDue() || !s.isCheckpointDue()) {
		return nil
	}
	now := time.Now()
	if !progress.isStarted {
		progress.initialDirtyBytes, progress.steppedAt = s.tree.DirtyBytes(), now
		progress.stepRatio = min(max(s.tree.DirtyBytes()/(2*stepBytes), minStepRatio), maxStepRatio)
	}
	byteCount := stepBytes/baseStepDivisor + changeCount*progress.stepRatio*typicalNodeBytes
	if s.hasSpareDiskCapacity() {
		elapsed := min(now.Sub(progress.steppedAt), maxStepInterval)
		byteCount = max(byteCount, int(float64(progress.initialDirtyBytes)*elapsed.Seconds()/maxPassDuration.Seconds()))
	}
	progress.steppedAt = now
	progress.nextKey, err = s.tree.FlushPart(nodeWriter{&s.active}, progress.nextKey, byteCount)
	progress.isStarted, progress.isFinished = true, progress.nextKey == nil
	return err
}

// hasSpareDiskCapacity reports whether a checkpoint may write more than the publishes require.
func (s *Store) hasSpareDiskCapacity() bool {
	return s.runningFlushCount.Load() == 0 && !s.environment.getUnflushedBudget().isExceeded() && !s.environment.config.IsDiskLow()
}

// updatePendingCheckpoint requires s.mutex.
func (s *Store) updatePendingCheckpoint() {
	s.hasPendingCheckpoint.Store(s.interval.checkpoint.isStarted || s.needsPeriodicCheckpoint())
}

// HasPendingCheckpoint reports whether a checkpoint has started, or will become due without further writes.
func (s *Store) HasPendingCheckpoint() bool { return s.hasPendingCheckpoint.Load() }

// AdvanceCheckpoint runs the next step of a due checkpoint between publishes. While HasPendingCheckpoint is true, the
// writer should call it at least every 100 ms, and then ShouldFlush. No write may be pending.
func (s *Store) AdvanceCheckpoint() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil || !s.hasSpareDiskCapacity() {
		return s.err
	}
	previousBytes := s.active.getMemoryBytes()
	s.err = classifyTreeError(s.advanceCheckpoint(0))
	s.environment.unflushedBytes.Add(s.active.getMemoryBytes() - previousBytes)
	s.updateView(func(next *view) { next.active = s.active })
	return s.err
}

// isCheckpointReady reports whether the next flush is a checkpoint. It requires s.mutex.
func (s *Store) isCheckpointReady() bool {
	return s.interval.checkpoint.isFinished || s.hasExpiredGarbage() ||
		s.tree.DirtyBytes() <= s.environment.policy.checkpointStepBytes && s.isCheckpointDue()
}
