package registry

import (
	"maps"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Table is the replicated state of all slots. It is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	records map[recordKey]*record
}

// NewTable takes ownership of records.
func NewTable(records []*peerpb.SlotRecord) *Table {
	table := &Table{records: map[recordKey]*record{}}
	table.ApplyEntry(&peerpb.MetadataEntry{SlotRecords: records})
	return table
}

// ApplyEntry takes ownership of the slot records of a committed entry.
func (t *Table) ApplyEntry(entry *peerpb.MetadataEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, r := range entry.SlotRecords {
		t.records[getKey(r)] = r
	}
	for _, key := range entry.RemovedSlotRecords {
		delete(t.records, recordKey{key.Name, key.Instance, key.RunId})
	}
}

// ListRecords returns the immutable records in any order.
func (t *Table) ListRecords() []*peerpb.SlotRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.records))
}

func (t *Table) findRecord(key recordKey) *record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.records[key]
}

func (t *Table) copyRecords() map[recordKey]*record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.records)
}
