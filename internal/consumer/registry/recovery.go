package registry

import (
	"math"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// lostSlotRunID differs from the run IDs of Migrate, which count from both ends.
const lostSlotRunID = math.MaxInt64

// CoverLostSlots follows a recovery of the metadata group, which may have lost any slot and any reopening. It makes each hold of
// state keep every root that exists until the shards have applied the recovered holds. It modifies the holds of state.
func (t *Table) CoverLostSlots(state *peerpb.ClusterState) {
	entry := &peerpb.MetadataEntry{}
	for _, hold := range state.GetHolds().GetRecords() {
		r := newLostSlotRecord(hold.Name, state.Config.ShardCount)
		entry.SlotRecords, hold.Ranges = append(entry.SlotRecords, r), listHeldRanges([]*record{r}, hold, state.Config.ShardCount)
	}
	t.ApplyEntry(entry)
}

// newLostSlotRecord returns an unlisted record without an owner, which has every root of every shard until it is closed.
func newLostSlotRecord(name string, shardCount uint32) *record {
	r := &record{Report: &rootdiffv1.ConsumerReport{Name: name, ReporterId: lostSlotRunID, IsFinal: true}}
	setOwnerlessRanges(r, listReporterRanges(&peerpb.ConsumerRecord{Report: r.Report}, shardCount))
	return r
}
