package registry

import (
	"context"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
)

// Groups is the coordinator of the same term.
type Groups interface {
	ListSlots() []group.Slot
	// ListConsumers leaves out the holds and the expiry.
	ListConsumers() []*rootdiffv1.ConsumerStatus
	// RemoveGroups forgets the groups among consumers.
	RemoveGroups(ctx context.Context, consumers []*rootdiffv1.ConsumerStatus) error
}

// The slot of a group starts at its committed cursors, and the requests of its members take the role of reports. It has
// a record only from its closing until the next such request. ReportedUnixMs is then by the coordinator's clock.

// groupContact is the last request of a group, by the coordinator's clock and by that of the Leader.
type groupContact struct{ reportedUnixMs, activeUnixMs int64 }

// appendGroupRecords appends a record for each group, with the states that stored has.
func (t *transaction) appendGroupRecords(records []*record, stored map[recordKey]*record) []*record {
	for _, slot := range t.leader.groups.ListSlots() {
		key := recordKey{name: slot.Name, instance: slot.Instance}
		r := &record{ReportedUnixMs: slot.ReportedUnixMs, ActiveUnixMs: t.leader.groupContacts[key].activeUnixMs}
		if _, isKnown := t.leader.groupContacts[key]; !isKnown {
			r.ActiveUnixMs = t.nowUnixMs
		}
		if saved := stored[key]; saved != nil && slices.Equal(saved.Report.Shards, slot.Shards) {
			r = copyRecord(saved)
		}
		r.Report = &rootdiffv1.ConsumerReport{
			Name: slot.Name, Instance: slot.Instance, Shards: slot.Shards, Generations: slot.FromGenerations,
			SlotNameHash: slot.ID.NameHash, SlotNumbers: []uint64{slot.ID.Number},
		}
		records = append(records, r)
	}
	return records
}

// reopenGroups removes the record of each group that has had a request since its closing, or no longer exists.
func (t *transaction) reopenGroups() {
	contacts, isSilent := map[recordKey]groupContact{}, map[recordKey]bool{}
	if len(t.holds) > 0 {
		for _, slot := range t.leader.groups.ListSlots() {
			key := recordKey{name: slot.Name, instance: slot.Instance}
			contact, isKnown := t.leader.groupContacts[key]
			// The coordinator of this term may have an earlier time than its predecessor had.
			isSilent[key] = slot.ReportedUnixMs == contact.reportedUnixMs || !isKnown && slot.ReportedUnixMs <= t.findRecord(key).GetReportedUnixMs()
			if !isKnown || !isSilent[key] {
				contact = groupContact{slot.ReportedUnixMs, t.nowUnixMs}
			}
			contacts[key] = contact
		}
	}
	t.leader.groupContacts = contacts
	for key, r := range t.getNewest() {
		if isGroup(r) && (!isSilent[key] || findHold(t.holds, key.name) == nil) {
			t.replaceRecord(key, nil)
		}
	}
}
