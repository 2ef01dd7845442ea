package shard

import (
	"encoding/binary"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// writeBacks is what a replica needs, beyond its store, to report write-back depths for the history from before it was opened.
// It is recorded from FormatVersion3 on.
type writeBacks struct {
	// depths has the minimum depth of each published root, by generation.
	depths wire.DepthHistory
	// deleteGeneration is the last generation at which a write-back deleted a key, or 0.
	deleteGeneration uint64
}

func (w *writeBacks) isEmpty() bool { return !w.depths.EndsWithWriteBack() && w.deleteGeneration == 0 }

func (w *writeBacks) appendTo(buffer []byte) []byte {
	return wire.AppendDepthMarks(binary.AppendUvarint(buffer, w.deleteGeneration), w.depths)
}

func readWriteBacks(decoder *wire.Decoder) writeBacks {
	w := writeBacks{deleteGeneration: decoder.ReadUvarint(), depths: decoder.ReadDepthMarks(nil)}
	if w.isEmpty() {
		// Like state.encode, this drops marks that imply nothing.
		return writeBacks{}
	}
	return w
}

// copyDepths returns the history of a replica that opens at generation.
func (w *writeBacks) copyDepths(generation uint64) wire.DepthHistory {
	if !w.depths.EndsWithWriteBack() {
		return wire.DepthHistory{}.AddMark(generation, 0)
	}
	return slices.Clone(w.depths)
}

// recordDepth follows the publication of a new root.
func (r *Replica) recordDepth(previousGeneration, generation uint64, minimumDepth uint8) {
	if r.version < wire.FormatVersion3 {
		return
	}
	if len(r.writeBacks.depths) == 0 {
		r.writeBacks.depths = r.writeBacks.copyDepths(previousGeneration)
	}
	r.writeBacks.depths = r.writeBacks.depths.AddMark(generation, minimumDepth)
}

// recordWriteBackDelete precedes the publication of the delete.
func (r *Replica) recordWriteBackDelete() {
	if r.version >= wire.FormatVersion3 {
		r.writeBacks.deleteGeneration = r.appliedIndex
		r.store.SetWriteBackDeleteGeneration(r.appliedIndex)
	}
}
