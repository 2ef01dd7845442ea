package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"
)

// Batch is a list of changes, for any groups, that become durable atomically and
// apply in order. The zero value is empty. A Batch is not safe for concurrent
// use. Append and Write empty it, after which it can be reused.
//
// The log retains entries and metadata without copying: do not modify them.
type Batch struct {
	records []record
}

// IsEmpty reports whether the batch has no changes.
func (batch *Batch) IsEmpty() bool { return len(batch.records) == 0 }

// AppendEntries adds consecutive entries. The first index must be in
// [FirstIndex, LastIndex+1]; existing entries from that index on are discarded.
func (batch *Batch) AppendEntries(group GroupID, entries []*raftpb.Entry) {
	for _, entry := range entries {
		batch.records = append(batch.records, record{
			kind: kindEntry, group: group, index: entry.GetIndex(), term: entry.GetTerm(),
			extra: uint64(entry.GetType()), data: entry.Data,
			entry: entry, dataBytes: uint32(len(entry.Data)), dataChecksum: computeDataChecksum(entry.Data),
		})
	}
}

// SetHardState replaces the group's hard state.
func (batch *Batch) SetHardState(group GroupID, state *raftpb.HardState) {
	batch.records = append(batch.records, record{
		kind: kindHardState, group: group, index: state.GetCommit(), term: state.GetTerm(), extra: state.GetVote(),
	})
}

// SetMetadata replaces the group's opaque metadata. It is copied into every new
// file, so it should be small.
func (batch *Batch) SetMetadata(group GroupID, metadata []byte) {
	batch.records = append(batch.records, record{kind: kindMetadata, group: group, data: metadata})
}

// SetNodeMetadata replaces the node-wide opaque metadata.
func (batch *Batch) SetNodeMetadata(metadata []byte) {
	batch.records = append(batch.records, record{kind: kindNodeMetadata, data: metadata})
}

// Truncate discards the entries up to and including index, which must not exceed
// LastIndex. Term(index) stays available. An index below FirstIndex has no effect.
func (batch *Batch) Truncate(group GroupID, index uint64) {
	batch.records = append(batch.records, record{kind: kindTruncate, group: group, index: index})
}

// Reset discards all entries and continues the group's log after (index, term),
// as for a snapshot. The hard state and metadata are unchanged.
func (batch *Batch) Reset(group GroupID, index, term uint64) {
	batch.records = append(batch.records, record{kind: kindReset, group: group, index: index, term: term})
}

// Remove discards the group's entries, hard state and metadata. Any later change
// creates the group again.
func (batch *Batch) Remove(group GroupID) {
	batch.records = append(batch.records, record{kind: kindRemove, group: group})
}

func (batch *Batch) clearRecords() {
	clear(batch.records)
	batch.records = batch.records[:0]
}
