package registry

import (
	"maps"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// LegacyTable has the consumers and groups of a format before version 4, while the log entries before the migration are replayed.
type LegacyTable map[instanceKey]*peerpb.ConsumerRecord

// NewLegacyTable takes ownership of records.
func NewLegacyTable(records []*peerpb.ConsumerRecord) LegacyTable {
	table := LegacyTable{}
	table.ApplyEntry(&peerpb.MetadataEntry{Consumers: records}, nil)
	return table
}

// ListRecords returns the records in any order.
func (t LegacyTable) ListRecords() []*peerpb.ConsumerRecord { return slices.Collect(maps.Values(t)) }

// ApplyEntry takes ownership of the consumers of a committed entry. holds includes the entry's delta.
func (t LegacyTable) ApplyEntry(entry *peerpb.MetadataEntry, holds *peerpb.HoldSet) {
	for _, consumer := range entry.Consumers {
		t[instanceKey{consumer.Report.Name, consumer.Report.Instance}] = consumer
	}
	for _, update := range entry.GroupUpdates {
		if key := (instanceKey{update.Name, update.Instance}); t[key] != nil {
			t[key] = group.ApplyUpdate(t[key], update)
		}
	}
	for _, removed := range entry.RemovedConsumers {
		delete(t, instanceKey{removed.Name, removed.Instance})
	}
	if entry.ConsumerHorizonUnixMs > 0 {
		maps.DeleteFunc(t, func(key instanceKey, consumer *peerpb.ConsumerRecord) bool {
			return consumer.ReportedUnixMs < entry.ConsumerHorizonUnixMs && len(consumer.Progress) == 0 && findHold(holds.GetRecords(), key.name) == nil
		})
	}
}
