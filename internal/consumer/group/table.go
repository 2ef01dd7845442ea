package group

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// ID identifies a group. Members with other prefixes form another group, so a credential can affect only
// the groups whose keys it may read.
type ID struct{ Name, Instance string }

func getRecordID(record *peerpb.GroupRecord) ID { return ID{record.Name, record.Instance} }

// Table is the replicated state of all groups. Its records are replaced, never modified.
type Table map[ID]*peerpb.GroupRecord

// NewTable takes ownership of records.
func NewTable(records []*peerpb.GroupRecord) Table {
	table := Table{}
	for _, record := range records {
		table[getRecordID(record)] = record
	}
	return table
}

// ListRecords returns the records in any order.
func (t Table) ListRecords() []*peerpb.GroupRecord { return slices.Collect(maps.Values(t)) }

// ApplyChanges takes ownership of changes. Applying them again has no effect.
func (t Table) ApplyChanges(changes []*peerpb.GroupChange) {
	for _, change := range changes {
		record := change.Record
		id := getRecordID(record)
		if change.IsRemoval {
			delete(t, id)
			continue
		}
		// The stable sort keeps a new element ahead of the one that it replaces.
		record.Shards = slices.Concat(record.Shards, t[id].GetShards())
		slices.SortStableFunc(record.Shards, compareShards)
		record.Shards = slices.CompactFunc(record.Shards, func(a, b *peerpb.GroupShard) bool { return a.Shard == b.Shard })
		t[id] = record
	}
}

func compareShards(a, b *peerpb.GroupShard) int { return cmp.Compare(a.Shard, b.Shard) }
