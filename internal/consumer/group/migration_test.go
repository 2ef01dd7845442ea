package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestMigrationRewindsToTheOldestRetainedUnsettledLease(t *testing.T) {
	now := time.Unix(1e9, 0)
	newLease := func(generation uint64, age time.Duration) *peerpb.FormerLease {
		return &peerpb.FormerLease{SafeCursor: buildCursor(0, generation), EndedUnixMs: now.Add(-age).UnixMilli()}
	}
	settled, expired, inSnapshot := newLease(10, time.Hour), newLease(5, 30*time.Hour), newLease(0, time.Hour)
	settled.FinalBatchCount, inSnapshot.SafeCursor = new(uint64), ""
	for name, test := range map[string]struct {
		leases   []*peerpb.FormerLease
		hasHold  bool
		expected string
	}{
		"none":         {expected: buildCursor(0, 100)},
		"unsettled":    {leases: []*peerpb.FormerLease{expired, settled, newLease(20, time.Hour), newLease(30, time.Minute)}, expected: buildCursor(0, 20)},
		"expired":      {leases: []*peerpb.FormerLease{expired, {Id: 1}}, expected: buildCursor(0, 100)},
		"held":         {leases: []*peerpb.FormerLease{expired}, hasHold: true, expected: buildCursor(0, 5)},
		"mid-snapshot": {leases: []*peerpb.FormerLease{inSnapshot}},
	} {
		t.Run(name, func(t *testing.T) {
			state := &peerpb.ClusterState{Config: &rootdiffv1.ClusterConfig{RetentionMs: uint64((24 * time.Hour).Milliseconds())}}
			if test.hasHold {
				state.Holds = &peerpb.HoldSet{Records: []*peerpb.HoldRecord{{Name: groupName, LimitMs: uint64((72 * time.Hour).Milliseconds())}}}
			}
			old := &peerpb.ConsumerRecord{
				Report: &rootdiffv1.ConsumerReport{Name: groupName, Instance: wire.GroupInstancePrefix, Shards: []uint32{0}},
				Progress: []*peerpb.GroupProgress{{Cursor: replacePrefixes(buildCursor(0, 100), [][]byte{[]byte("parcels/")}), Holder: "killed", LeaseId: 7,
					FormerLeases: test.leases}},
			}
			h := newHarness(t, 1)
			h.table = NewTable(Migrate([]*peerpb.ConsumerRecord{old, {Report: &rootdiffv1.ConsumerReport{Name: "search"}}}, state, now))
			require.Len(t, h.table, 1)
			require.Equal(t, test.expected, h.getCommittedShard(0).Cursor)
			h.replaceCoordinator()
			require.Equal(t, test.expected, h.startProcess("new", false).getCursor(0))
		})
	}
}
