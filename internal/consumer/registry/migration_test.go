package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// newReporter returns a record of shard 0. An endGeneration of 0 is unknown.
func newReporter(generation, endGeneration uint64) *peerpb.ConsumerRecord {
	return &peerpb.ConsumerRecord{
		Report:         &rootdiffv1.ConsumerReport{Name: testName, Shards: []uint32{0}, Generations: []uint64{generation}},
		ReportedUnixMs: time.Now().Add(-time.Minute).UnixMilli(), EndGenerations: []uint64{endGeneration},
	}
}

// migrateConsumer starts the first term after the migration, with all shards at generation 100. heldRanges is nil without a hold.
func (f *fixture) migrateConsumer(consumer *peerpb.ConsumerRecord, heldRanges []*peerpb.HeldRange) {
	f.advanceShards(100)
	f.runLocked(func() {
		if heldRanges != nil {
			f.state.Holds = &peerpb.HoldSet{Version: 1, Records: []*peerpb.HoldRecord{{Name: testName, LimitMs: 1 << 30, Ranges: heldRanges}}}
		}
		f.table = NewTable(Migrate([]*peerpb.ConsumerRecord{consumer}, f.state))
	})
	f.changeLeader()
}

func TestMigrationKeepsEveryHeldRange(t *testing.T) {
	runFixture(t, func(f *fixture) {
		consumer := newReporter(80, 0)
		consumer.OtherReporters = []*peerpb.ConsumerRecord{newReporter(10, 12)}
		// The second range is from a report that no leader has replicated.
		f.migrateConsumer(consumer, []*peerpb.HeldRange{{FromGeneration: 10, ToGeneration: 12}, {FromGeneration: 30, ToGeneration: 35}, {FromGeneration: 80,
			ToGeneration: openEnd}})
		require.False(f, f.isOpen(0, 2))
		require.False(f, f.getInstance().IsOnline)
		require.InDelta(f, time.Minute.Milliseconds(), f.getInstance().LagMs, 1)
		time.Sleep(3 * time.Second)
		f.advanceShards(200)
		f.keepReporting(newClaim(7, 2, 200), closingDuration)
		f.requireHeldRoots(10, 12, 30, 35, 80, 100, 200, openEnd)
		require.Zero(f, f.getInstance().LagMs, "the restarted consumer has not replaced its earlier reporters")
	})
}

func TestLateHoldCoversMigratedReporters(t *testing.T) {
	runFixture(t, func(f *fixture) {
		consumer := newReporter(10, 12)
		consumer.OtherReporters = []*peerpb.ConsumerRecord{{Report: &rootdiffv1.ConsumerReport{}, EndGenerations: []uint64{5, 0}}}
		f.migrateConsumer(consumer, nil)
		f.placeHold()
		time.Sleep(closingDuration)
		f.requireHeldRoots(0, 5, 10, 12)
		require.True(f, f.isHeld(1, 100) && !f.isHeld(1, 101))
	})
}

func TestHoldOfAStoppedGroupDoesNotGrowWithTheMigration(t *testing.T) {
	runFixture(t, func(f *fixture) {
		consumer := newReporter(10, 12)
		consumer.Report.Instance, consumer.Progress = wire.GroupInstancePrefix, []*peerpb.GroupProgress{{Generation: 10}}
		f.runLocked(func() {
			f.groups = []group.Slot{{
				Name: testName, Instance: wire.GroupInstancePrefix, ID: wire.NewGroupSlotID(testName, wire.GroupInstancePrefix),
				Shards: []uint32{0}, FromGenerations: []uint64{8}, ReportedUnixMs: consumer.ReportedUnixMs,
			}}
		})
		f.migrateConsumer(consumer, []*peerpb.HeldRange{{FromGeneration: 10, ToGeneration: 12}})
		time.Sleep(2 * closingDuration)
		f.requireHeldRoots(8, 12)
		require.True(f, f.getInstance().IsGroup)
	})
}

func TestLegacyTableReplaysEntries(t *testing.T) {
	held, unheld, removed := newReporter(1, 0), newReporter(1, 0), newReporter(1, 0)
	unheld.Report.Name, removed.Report.Instance = "search", "3/4"
	table := NewLegacyTable([]*peerpb.ConsumerRecord{held, unheld, removed})
	entry := &peerpb.MetadataEntry{RemovedConsumers: []*rootdiffv1.ConsumerReport{removed.Report}, ConsumerHorizonUnixMs: time.Now().UnixMilli()}
	table.ApplyEntry(entry, &peerpb.HoldSet{Records: []*peerpb.HoldRecord{{Name: testName}}})
	require.Equal(t, []*peerpb.ConsumerRecord{held}, table.ListRecords())
}
