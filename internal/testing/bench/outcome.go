package bench

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

type outcomeKind uint8

const (
	outcomeWrite outcomeKind = iota
	// outcomeFurtherKey is an acknowledged change that is not a request of its own, such as the second key of a batch.
	outcomeFurtherKey
	outcomeRead
	// outcomeRefused is a write in an overload that was not applied, and outcomeUnknown one that may have been.
	outcomeRefused
	outcomeUnknown
)

// outcome is the end of a writer's request.
type outcome struct {
	generation         uint64
	scheduledUs, endUs int64
	group              dataset.Group
	phase              phaseIndex
	kind               outcomeKind
	changesState       bool
	// shard is not encoded.
	shard uint16
}

const outcomeBytes = 29

// encodeOutcomes is several times faster than gob's encoding of a slice of structures.
func encodeOutcomes(outcomes []outcome) []byte {
	encoded := make([]byte, 0, len(outcomes)*outcomeBytes)
	for index := range outcomes {
		next := &outcomes[index]
		for _, field := range [...]uint64{next.generation, uint64(next.scheduledUs), uint64(next.endUs)} {
			encoded = binary.LittleEndian.AppendUint64(encoded, field)
		}
		var changesState byte
		if next.changesState {
			changesState = 1
		}
		encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(next.group)), byte(next.phase), byte(next.kind), changesState)
	}
	return encoded
}

func decodeOutcomes(encoded []byte) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		order := binary.LittleEndian
		for next := range slices.Chunk(encoded, outcomeBytes) {
			if !yield(outcome{
				order.Uint64(next), int64(order.Uint64(next[8:])), int64(order.Uint64(next[16:])),
				dataset.Group(order.Uint16(next[24:])), phaseIndex(next[26]), outcomeKind(next[27]), next[28] != 0, 0,
			}) {
				return
			}
		}
	}
}
