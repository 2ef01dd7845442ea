package group

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestUnconfirmedBatchRewindsOnlyToARetainedRoot(t *testing.T) {
	const retention = time.Hour
	for name, test := range map[string]struct {
		// cursorAge is the age of the stored cursor when the lease ends, which is 20 minutes before the report.
		cursorAge                                      time.Duration
		hasFailover, isSilent, hasHold, isRetentionNew bool
		expectedGeneration                             uint64
	}{
		"retained":               {cursorAge: 10 * time.Minute, expectedGeneration: 1},
		"retained_failover":      {cursorAge: 10 * time.Minute, hasFailover: true, expectedGeneration: 1},
		"retained_silent_member": {cursorAge: 10 * time.Minute, isSilent: true, expectedGeneration: 1},
		"held":                   {cursorAge: 50 * time.Minute, hasHold: true, expectedGeneration: 1},
		"expired":                {cursorAge: 50 * time.Minute, expectedGeneration: 2},
		"expired_failover":       {cursorAge: 50 * time.Minute, hasFailover: true, expectedGeneration: 2},
		"expired_silent_member":  {cursorAge: 50 * time.Minute, isSilent: true, expectedGeneration: 2},
		"expired_before_raise":   {cursorAge: 10 * time.Minute, isRetentionNew: true, expectedGeneration: 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLeaseHarness(t)
			h.confirmReceipt(buildReceipt(h.startMember(), 1))
			h.coordinator.RecordGenerations([]uint64{1}, h.now)
			h.coordinator.RecordGenerations([]uint64{2}, h.now.Add(time.Second))
			h.now = h.now.Add(test.cursorAge)
			if test.hasFailover {
				h.coordinator = NewCoordinator([]*peerpb.ConsumerRecord{h.saved}, h.now)
				h.coordinator.RecordGenerations([]uint64{2}, h.now)
			}
			h.coordinator.Retention = retention
			if test.hasHold {
				h.coordinator.Holds = &peerpb.HoldSet{Records: []*peerpb.HoldRecord{{Name: "archive", LimitMs: uint64(2 * retention.Milliseconds())}}}
			}
			if test.isRetentionNew {
				h.coordinator.Holds = &peerpb.HoldSet{ExpiredBeforeUnixMs: h.now.UnixMilli()}
			}
			unconfirmed := buildReceipt(h.startMember(), 2)
			h.confirmReceipt(buildReceipt(h.startMember(), 2))

			h.now = h.now.Add(20 * time.Minute)
			h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: "late", StoresCursors: true, IsLeaving: true, IsDisconnected: !test.isSilent, FinalReceipts: []string{unconfirmed}})
			require.Equal(t, buildCursor(test.expectedGeneration), h.startMember().Cursor)
		})
	}
}

func TestCursorAgeOutlivesSeveralCoordinators(t *testing.T) {
	const latestGeneration = 9
	saveRecord := func(h *leaseHarness) {
		h.coordinator.TakeRecords(h.now, func(record *peerpb.ConsumerRecord, _ bool) { h.saved = record })
	}
	replaceCoordinator := func(h *leaseHarness) {
		h.coordinator = NewCoordinator([]*peerpb.ConsumerRecord{h.saved}, h.now)
		h.coordinator.Retention = time.Hour
		h.coordinator.RecordGenerations([]uint64{latestGeneration}, h.now)
	}
	// Each scenario starts at the stored generation 1, and returns the generation that it leaves stored.
	for name, runScenario := range map[string]func(h *leaseHarness) uint64{
		"undated_cursor": func(h *leaseHarness) uint64 {
			replaceCoordinator(h)
			h.startMember()
			saveRecord(h)
			return 1
		},
		"lagging_member": func(h *leaseHarness) uint64 {
			lease := h.startMember()
			saveRecord(h)
			h.confirmReceipt(buildReceipt(lease, 2))
			return 2
		},
		"rewound_cursor": func(h *leaseHarness) uint64 {
			late := buildReceipt(h.startMember(), 2)
			h.confirmReceipt(buildReceipt(h.startMember(), latestGeneration))
			saveRecord(h)
			h.confirmReceipt(late)
			return 1
		},
	} {
		for _, cursorAge := range []time.Duration{10 * time.Minute, 50 * time.Minute} {
			t.Run(name+"_"+cursorAge.String(), func(t *testing.T) {
				h := newLeaseHarness(t)
				h.confirmReceipt(buildReceipt(h.startMember(), 1))
				h.coordinator.RecordGenerations([]uint64{1}, h.now)
				h.coordinator.RecordGenerations([]uint64{latestGeneration}, h.now.Add(time.Second))
				h.now = h.now.Add(cursorAge)
				expectedGeneration := runScenario(h)
				replaceCoordinator(h)
				unconfirmed := buildReceipt(h.startMember(), latestGeneration)
				h.confirmReceipt(buildReceipt(h.startMember(), latestGeneration))

				h.now = h.now.Add(20 * time.Minute)
				if cursorAge+20*time.Minute > h.coordinator.Retention {
					expectedGeneration = latestGeneration
				}
				h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: "late", StoresCursors: true, IsLeaving: true, IsDisconnected: true, FinalReceipts: []string{unconfirmed}})
				require.Equal(t, expectedGeneration, getOldestGeneration(h.startMember().Cursor))
			})
		}
	}
}

func TestUnconfirmedBatchRewindsToACursorThatWasSupersededWhileItsGroupWasOffline(t *testing.T) {
	for steps, expectedGeneration := range map[string]uint64{
		"wait write":                          1,
		"wait write failover":                 1,
		"failover wait write failover":        1,
		"wait write_during_failover":          1,
		"wait write join failover":            1,
		"wait join write_during_failover":     1,
		"write wait failover":                 2,
		"write_during_failover wait failover": 2,
		"wait write failover wait failover":   2,
	} {
		t.Run(steps, func(t *testing.T) {
			h, generation := newLeaseHarness(t), uint64(1)
			runRound := func() {
				h.coordinator.RecordGenerations([]uint64{generation}, h.now)
				h.coordinator.TakeRecords(h.now, func(record *peerpb.ConsumerRecord, _ bool) { h.saved = record })
				update := h.coordinator.BuildCursorAgeUpdate(h.saved, time.Minute)
				if update != nil {
					h.saved = ApplyUpdate(h.saved, update)
				}
				h.now = h.now.Add(time.Second)
				h.coordinator.RecordGenerations([]uint64{generation}, h.now)
				require.Nil(t, h.coordinator.BuildCursorAgeUpdate(h.saved, time.Minute))
			}
			h.confirmReceipt(buildReceipt(h.startMember(), 1))
			runRound()
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "wait":
					h.now = h.now.Add(55 * time.Minute)
				case "write":
					generation = 2
				case "write_during_failover":
					generation = 2
					fallthrough
				case "failover":
					h.coordinator = NewCoordinator([]*peerpb.ConsumerRecord{h.saved}, h.now)
				case "join":
					h.startMember()
					continue // The failover precedes the next record.
				}
				runRound()
			}
			h.coordinator.Retention = time.Hour
			unconfirmed := buildReceipt(h.startMember(), 2)
			h.confirmReceipt(buildReceipt(h.startMember(), 2))
			h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: "late", StoresCursors: true, IsLeaving: true, IsDisconnected: true, FinalReceipts: []string{unconfirmed}})
			require.Equal(t, buildCursor(expectedGeneration), h.startMember().Cursor)
		})
	}
}
