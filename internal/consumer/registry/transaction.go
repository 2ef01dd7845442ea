package registry

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// maxEntryBytes is exceeded by at most the records of one request.
const maxEntryBytes = 2 << 20

// transaction collects the changes of one log entry. One exists at a time, so the table does not change under it.
type transaction struct {
	leader    *Leader
	state     *peerpb.ClusterState
	now       time.Time
	nowUnixMs int64
	// holds is sorted by name, and its elements are replaced, never modified.
	holds []*peerpb.HoldRecord
	// changes has the records to commit, and nil for those to remove.
	changes     map[recordKey]*record
	changeBytes int
	// needsQuorum is true if a caller relies on what it has read, which may be old on a deposed leader.
	needsQuorum bool
	// newest and quota are nil until they are first needed, since they cost a pass over all records.
	newest map[recordKey]*record
	quota  *quota
}

func (l *Leader) newTransaction() *transaction {
	now, state := time.Now(), l.metadata.GetState()
	return &transaction{
		leader: l, state: state, now: now, nowUnixMs: l.clock.ConvertTime(now).UnixMilli(),
		holds: slices.Clone(state.GetHolds().GetRecords()), changes: map[recordKey]*record{},
	}
}

func (t *transaction) isFull() bool { return t.changeBytes >= maxEntryBytes }

// findRecord returns the newest record with key, committed or not, or nil.
func (t *transaction) findRecord(key recordKey) *record {
	if r, isChanged := t.changes[key]; isChanged {
		return r
	}
	return t.leader.findNewest(key)
}

// getNewest returns findRecord of every key. The transaction keeps the result up to date.
func (t *transaction) getNewest() map[recordKey]*record {
	if t.newest == nil {
		t.newest = applyChanges(t.leader.copyNewest(), t.changes)
	}
	return t.newest
}

func applyChanges(records, changes map[recordKey]*record) map[recordKey]*record {
	maps.Copy(records, changes)
	maps.DeleteFunc(records, func(_ recordKey, r *record) bool { return r == nil })
	return records
}

func (t *transaction) putRecord(r *record) { t.replaceRecord(getKey(r), r) }

// replaceRecord removes the record with key if r is nil.
func (t *transaction) replaceRecord(key recordKey, r *record) {
	if t.quota != nil {
		t.quota.addRecord(t.findRecord(key), -1)
		t.quota.addRecord(r, 1)
	}
	t.changes[key] = r
	t.changeBytes += len(key.name) + len(key.instance) + proto.Size(r)
	switch {
	case t.newest == nil:
	case r == nil:
		delete(t.newest, key)
	default:
		t.newest[key] = r
	}
}

// deferRecord replaces a record with one that no hold depends on. A later round replicates it, unless the term ends first.
func (t *transaction) deferRecord(r *record) {
	key := getKey(r)
	if _, isChanged := t.changes[key]; isChanged {
		t.putRecord(r)
		return
	}
	t.leader.storeUnsaved(r)
	if t.newest != nil {
		t.newest[key] = r
	}
}

func searchHold(holds []*peerpb.HoldRecord, name string) (index int, found bool) {
	return slices.BinarySearchFunc(holds, name, func(hold *peerpb.HoldRecord, name string) int { return strings.Compare(hold.Name, name) })
}

// findHold returns nil if the consumer name has no hold.
func findHold(holds []*peerpb.HoldRecord, name string) *peerpb.HoldRecord {
	if index, found := searchHold(holds, name); found {
		return holds[index]
	}
	return nil
}

// buildEntry returns the changes, with the holds that follow from them, or nil if there are none.
func (t *transaction) buildEntry(isRound bool) *peerpb.MetadataEntry {
	entry := &peerpb.MetadataEntry{}
	if isRound || t.needsQuorum || len(t.changes) > 0 {
		if holds, isDue := t.refreshHolds(); isDue {
			entry.Delta = &peerpb.ClusterState{Holds: &peerpb.HoldSet{Records: holds}}
		}
	}
	for key, r := range t.changes {
		if r == nil {
			entry.RemovedSlotRecords = append(entry.RemovedSlotRecords, &peerpb.SlotRecordKey{Name: key.name, Instance: key.instance, RunId: key.runID})
		} else {
			entry.SlotRecords = append(entry.SlotRecords, r)
		}
	}
	if entry.Delta == nil && len(t.changes) == 0 {
		return nil
	}
	return entry
}
