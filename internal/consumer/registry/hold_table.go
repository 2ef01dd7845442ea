package registry

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// BuildHoldTable returns what the shards need to know of holds, which may be nil.
func BuildHoldTable(holds *peerpb.HoldSet) wire.HoldTable {
	table := wire.HoldTable{Version: holds.GetVersion(), ByShard: map[uint32][]wire.Hold{}}
	for _, hold := range holds.GetRecords() {
		limit := time.Duration(hold.LimitMs) * time.Millisecond
		for _, held := range hold.Ranges {
			table.ByShard[held.Shard] = append(table.ByShard[held.Shard], wire.Hold{FromGeneration: held.FromGeneration, ToGeneration: held.ToGeneration, Limit: limit})
		}
		table.NameHashes = append(table.NameHashes, hold.NameHashes...)
		for _, slot := range hold.OpenSlots {
			table.OpenSlots = append(table.OpenSlots, wire.OpenSlot{ID: wire.SlotID{NameHash: slot.NameHash, Number: slot.Number}, Shards: slot.Shards})
		}
	}
	slices.Sort(table.NameHashes)
	slices.SortFunc(table.OpenSlots, func(a, b wire.OpenSlot) int { return a.ID.Compare(b.ID) })
	return table
}

// MeasureHolds returns the disk space of each hold, by name, in those of replicas that lead their shard.
func MeasureHolds(holds *peerpb.HoldSet, replicas []*peerpb.ReplicaReport, getHeldBytes func(shard uint32, from, to uint64) uint64) map[string]uint64 {
	if len(holds.GetRecords()) == 0 {
		return nil
	}
	isUnmeasured, heldBytes := map[uint32]bool{}, map[string]uint64{}
	for _, hold := range holds.Records {
		for _, replica := range replicas {
			isUnmeasured[replica.Group] = replica.IsLeader
		}
		for _, held := range hold.Ranges {
			// A shard's first range is its oldest, and its measure includes the files of the others.
			if isUnmeasured[held.Shard] {
				isUnmeasured[held.Shard] = false
				heldBytes[hold.Name] += getHeldBytes(held.Shard, held.FromGeneration, held.ToGeneration)
			}
		}
	}
	return heldBytes
}
