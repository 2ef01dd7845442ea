package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestUnconfirmedShardLagsUnlessConfirmationIsOptional(t *testing.T) {
	for name, test := range map[string]struct {
		isOptional, storesCursors, confirmsOnce, expectsLag bool
	}{
		"proxy":                        {isOptional: true},
		"proxy after one confirmation": {isOptional: true, confirmsOnce: true, expectsLag: true},
		"own cursors":                  {expectsLag: true},
		"stored cursors":               {storesCursors: true, expectsLag: true},
	} {
		t.Run(name, func(t *testing.T) {
			now, generation := time.Unix(1e9, 0), uint64(0)
			heartbeat, err := ValidateHeartbeat(&rootdiffv1.GroupHeartbeat{Group: "billing", Member: "a", Shards: []uint32{0},
				IsConfirmationOptional: test.isOptional, StoresCursors: test.storesCursors}, &rootdiffv1.Topology{ShardCount: 1})
			require.NoError(t, err)
			if test.confirmsOnce {
				heartbeat.Cursors = []string{buildCursor(1)}
			}
			var records []*peerpb.ConsumerRecord
			// The second coordinator continues from the record of the first. The member leaves at the end of each term.
			for range 2 {
				coordinator := NewCoordinator(records, now)
				for step := range 100 {
					now, heartbeat.IsLeaving = now.Add(time.Second), step == 99
					require.NoError(t, coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, 1, now)[0].Err)
					coordinator.RecordGenerations([]uint64{generation}, now)
					coordinator.TakeRecords(now, func(record *peerpb.ConsumerRecord, _ bool) { records = []*peerpb.ConsumerRecord{record} })
					heartbeat.Cursors = nil
					generation++
					if generation > 10 {
						require.Equal(t, test.expectsLag, records[0].Report.LagMs > 0, "generation %d", generation)
						require.Equal(t, !test.confirmsOnce, records[0].Report.IsLagUnknown)
					}
				}
			}
		})
	}
}

func TestLagOfANewGroupCountsFromItsFirstHeartbeat(t *testing.T) {
	for _, firstGeneration := range []uint64{0, 1} {
		h := newLeaseHarness(t)
		for generation := firstGeneration; generation < 30; generation++ {
			h.now = h.now.Add(time.Hour)
			h.coordinator.RecordGenerations([]uint64{generation}, h.now)
		}
		for elapsedSeconds := range 3 {
			h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: "a", StoresCursors: true})
			h.coordinator.TakeRecords(h.now, func(record *peerpb.ConsumerRecord, _ bool) { h.saved = record })
			require.EqualValues(t, 1000*elapsedSeconds, h.saved.Report.LagMs, "first generation %d", firstGeneration)
			h.now = h.now.Add(time.Second)
		}
	}
}

func TestCursorOfAnEmptyShardKeepsItsAgeInANewGroup(t *testing.T) {
	h := newLeaseHarness(t)
	for generation := range uint64(2) {
		h.coordinator.RecordGenerations([]uint64{generation}, h.now)
	}
	h.now = h.now.Add(time.Hour)
	for _, cursors := range [][]string{nil, {buildCursor(0)}} {
		h.now = h.now.Add(time.Second)
		h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: "a", Cursors: cursors})
		h.coordinator.TakeRecords(h.now, func(record *peerpb.ConsumerRecord, _ bool) { h.saved = record })
	}
	require.EqualValues(t, (time.Hour + 2*time.Second).Milliseconds(), h.saved.Report.LagMs)
}
