package registry

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// record is immutable once a transaction has it.
type record = peerpb.SlotRecord

type recordKey struct {
	name, instance string
	runID          uint64
}

func getKey(r *record) recordKey {
	return recordKey{r.Report.Name, r.Report.Instance, r.Report.ReporterId}
}

// shardState is the state of one shard of a slot under a hold. The values are stored.
//
//	open ── silence ──► closing ── the shard has applied it ──► closed
//	 ▲                     │                                      │
//	 └── a report or a reopening ─────────────────────────────────┘
type shardState byte

const (
	// stateOpen is in the shard's open set, and its range has no end.
	stateOpen shardState = iota
	// stateClosing is out of the open set, but the shard may not know that yet. Its range has no end.
	stateClosing
	// stateClosed has an end generation.
	stateClosed
)

// copyRecord returns a copy that shares the report and the slices.
func copyRecord(r *record) *record {
	return &record{
		Report: r.Report, Filter: r.Filter, Credential: r.Credential, CreatedUnixMs: r.CreatedUnixMs, ReportedUnixMs: r.ReportedUnixMs,
		ActiveUnixMs: r.ActiveUnixMs, CurrentUnixMs: r.CurrentUnixMs, HoldId: r.HoldId, States: r.States, EndGenerations: r.EndGenerations,
	}
}

// hasOwner is false for a record that was migrated or joined. No reader can name it, so it is never open.
func hasOwner(r *record) bool { return len(r.Report.SlotNumbers) > 0 }

func isGroup(r *record) bool { return hasOwner(r) && getSlot(r, 0).IsGroup() }

// getSlot returns the slot of the shard at index, or the zero value if r has no owner.
func getSlot(r *record, index int) wire.SlotID {
	switch report := r.Report; {
	case len(report.SlotNumbers) == 0:
		return wire.SlotID{}
	case len(report.SlotIndexes) == 0:
		return wire.SlotID{NameHash: report.SlotNameHash, Number: report.SlotNumbers[0]}
	default:
		return wire.SlotID{NameHash: report.SlotNameHash, Number: report.SlotNumbers[report.SlotIndexes[index]]}
	}
}

// findSlotShard returns the index of shard in r, if r has it under slot.
func findSlotShard(r *record, slot wire.SlotID, shard uint32) (index int, found bool) {
	index, found = slices.BinarySearch(r.Report.Shards, shard)
	return index, found && getSlot(r, index) == slot
}

// getShardState returns the state of the shard at index under hold, which is nil if the name has none. No shard has enforced
// a state outside the hold in which it was written.
func getShardState(r *record, index int, hold *peerpb.HoldRecord) shardState {
	switch {
	case !hasOwner(r) && len(r.States) == 0:
		return stateClosing
	case hasOwner(r) && (len(r.States) == 0 || hold == nil || hold.Id != r.HoldId):
		return stateOpen
	}
	return shardState(r.States[index])
}

func hasShardInState(r *record, hold *peerpb.HoldRecord, state shardState) bool {
	for index := range r.Report.Shards {
		if getShardState(r, index, hold) == state {
			return true
		}
	}
	return false
}

// changeShardStates returns a copy of r in which each shard has the result of getNext. Only stateClosed uses its end generation.
func changeShardStates(r *record, hold *peerpb.HoldRecord, getNext func(index int, state shardState) (_ shardState, endGeneration uint64)) *record {
	changed, shardCount := copyRecord(r), len(r.Report.Shards)
	changed.HoldId, changed.States, changed.EndGenerations = hold.GetId(), make([]byte, shardCount), make([]uint64, shardCount)
	for index := range shardCount {
		state := getShardState(r, index, hold)
		next, endGeneration := getNext(index, state)
		invariants.Assertf(next == state || next == state+1 || next == stateOpen && hasOwner(r),
			"consumer %q, shard %d: a slot changes from state %d to %d", r.Report.Name, r.Report.Shards[index], state, next)
		changed.States[index] = byte(next)
		switch {
		case next == stateClosed && state == stateClosed:
			changed.EndGenerations[index] = r.EndGenerations[index]
		case next == stateClosed:
			changed.EndGenerations[index] = endGeneration
		}
	}
	return changed
}

// dropShards returns a copy of r without the shards at the indexes for which isDropped is true.
func dropShards(r *record, isDropped func(index int) bool) *record {
	kept := copyRecord(r)
	kept.Report = copyReport(r.Report)
	kept.Report.Shards, kept.Report.Generations = dropElements(r.Report.Shards, isDropped), dropElements(r.Report.Generations, isDropped)
	kept.Report.SlotIndexes = dropElements(r.Report.SlotIndexes, isDropped)
	kept.States, kept.EndGenerations = dropElements(r.States, isDropped), dropElements(r.EndGenerations, isDropped)
	return kept
}

func dropElements[Element any](elements []Element, isDropped func(index int) bool) (kept []Element) {
	for index, element := range elements {
		if !isDropped(index) {
			kept = append(kept, element)
		}
	}
	return kept
}
