package history

import (
	"encoding/binary"
	"fmt"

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

// checkpointProgress tracks a large checkpoint. Its nodes are written in one pass over the keys, a
// step after each publish, so that no single step delays the writer for long. The flush that ends it
// writes the nodes that were modified behind the pass.
type checkpointProgress struct {
	isStarted, isFinished bool
	nextKey               []byte
	stepRatio             int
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

// advanceCheckpoint runs the next step of a checkpoint that is due and large. changeCount is that of
// the publish. It requires s.mutex, and the caller must update the view before it uses the tree again.
func (s *Store) advanceCheckpoint(changeCount int) (err error) {
	progress, stepBytes := &s.interval.checkpoint, s.environment.policy.checkpointStepBytes
	if progress.isFinished || !progress.isStarted && (s.tree.DirtyBytes() <= stepBytes || !s.isCheckpointDue()) {
		return nil
	}
	if !progress.isStarted {
		progress.stepRatio = min(max(s.tree.DirtyBytes()/(2*stepBytes), minStepRatio), maxStepRatio)
	}
	byteCount := stepBytes/baseStepDivisor + changeCount*progress.stepRatio*typicalNodeBytes
	progress.nextKey, err = s.tree.FlushPart(nodeWriter{&s.active}, progress.nextKey, byteCount)
	progress.isStarted, progress.isFinished = true, progress.nextKey == nil
	return err
}

// isCheckpointReady reports whether the next flush is a checkpoint. It requires s.mutex.
func (s *Store) isCheckpointReady() bool {
	return s.interval.checkpoint.isFinished || s.hasExpiredGarbage() ||
		s.tree.DirtyBytes() <= s.environment.policy.checkpointStepBytes && s.isCheckpointDue()
}
