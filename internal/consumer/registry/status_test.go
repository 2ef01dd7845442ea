package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestInstanceHasTheLagOfItsSlowestSlot(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			stalled, current := newClaim(1, 2, 10), newClaim(2, 4, 10)
			stalled.LagMs, stalled.BehindShardCount, stalled.IsTransient, current.IsTransient = 20_000, 1, isTransient, isTransient
			f.sendReport(current)
			f.sendReport(stalled)
			f.keepReporting(current, 4*time.Second)
			status := f.getInstance()
			require.Equal(f, []int64{20_000, 1, 80_000}, []int64{int64(status.LagMs), int64(status.BehindShardCount), status.ExpiresInMs})
			// The stalled process is paused.
			f.keepReporting(current, 56*time.Second)
			status = f.getInstance()
			require.EqualValues(f, 80_000, status.LagMs)
			require.True(f, status.IsOnline)
			require.Zero(f, f.leader.GetStats().MaxOnlineConsumerLag)
		})
	}
}

func TestRestartWithoutCursorsReplacesOnlyATransientSlot(t *testing.T) {
	for isTransient, expectedLagMs := range map[bool]uint64{true: 0, false: 61_000} {
		runFixture(t, func(f *fixture) {
			killed := newClaim(1, 2, 10)
			killed.IsTransient = isTransient
			f.sendReport(killed)
			time.Sleep(time.Second)
			f.keepReporting(newClaim(2, 4, 0), time.Minute)
			require.Equal(f, expectedLagMs, f.getInstance().LagMs)
			require.Len(f, f.getInstance().Slots, 2)
		})
	}
}

func TestStoppedConsumerIsNotShownAsCurrent(t *testing.T) {
	runFixture(t, func(f *fixture) {
		report := newClaim(1, 2, 10)
		f.sendReport(report)
		time.Sleep(overdueTimeout + time.Second)
		require.EqualValues(f, (overdueTimeout + time.Second).Milliseconds(), f.getInstance().LagMs)
		report.IsFinal = true
		f.sendReport(report)
		f.changeLeader()
		time.Sleep(2 * time.Second)
		require.False(f, f.getInstance().IsOnline)
		require.InDelta(f, 2000, f.getInstance().LagMs, 1)
	})
}

func TestCursorOfUnknownAgeLagsSinceItsSlotWasCurrent(t *testing.T) {
	runFixture(t, func(f *fixture) {
		restarted := newClaim(2, 2, 10)
		restarted.LagMs, restarted.IsAgeUnknown = 5000, true
		f.sendReport(newClaim(1, 2, 10))
		time.Sleep(time.Minute)
		f.keepReporting(restarted, 10*time.Second)
		require.EqualValues(f, 69_000, f.getInstance().LagMs)
		require.False(f, f.getInstance().IsLagUnknown)
		restarted.IsAgeUnknown = false
		f.sendReport(restarted)
		require.EqualValues(f, 5000, f.getInstance().LagMs)

		unknown := newClaim(3, 4, 10)
		unknown.IsAgeUnknown = true
		f.sendReport(unknown)
		require.True(f, f.getInstance().IsLagUnknown)
	})
}

// A record that is dated by clockOffset is what a leader with such a wall clock leaves to its successor.
func TestRecordsSurviveLeadersWithDifferentClocks(t *testing.T) {
	for _, clockOffset := range []time.Duration{100 * time.Hour, -100 * time.Hour} {
		runFixture(t, func(f *fixture) {
			unixMs, report := time.Now().Add(clockOffset).UnixMilli(), newClaim(1, 2, 10)
			report.SlotNameHash = newSlot(2).NameHash
			f.table.ApplyEntry(&peerpb.MetadataEntry{SlotRecords: []*record{{Report: copyReport(report), ReportedUnixMs: unixMs, ActiveUnixMs: unixMs}}})
			f.changeLeader()
			time.Sleep(10 * time.Second)
			require.Len(f, f.table.ListRecords(), 1)
			report.LagMs = 7
			f.keepReporting(report, saveInterval)
			require.EqualValues(f, 7, f.table.ListRecords()[0].Report.LagMs)
		})
	}
}

func TestOnlyAConsumerWithoutAHoldIsForgotten(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unheld := newClaim(1, 2, 10)
		unheld.Name = "search"
		f.sendReport(unheld)
		f.stopSlotAt(10, 12)
		f.endTerm()
		// The rounds of a whole day would take long, so the term starts that much earlier.
		f.leader = NewLeader(f.Context(), f, f.table, f, metadata.ClockBound{}, f.leader.logger)
		time.Sleep(testRetention + expiredListingDuration)
		go f.leader.Run(time.Second)
		time.Sleep(2 * time.Second)
		require.Equal(f, testName, f.getInstance().Name)
	})
}
