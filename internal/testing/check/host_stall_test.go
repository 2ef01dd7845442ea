package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayRestartsOnlyAfterAStallWithinTheLimit(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		stalls   HostStalls
		expected time.Duration
	}{
		"before the start":   {HostStalls{{8 * second, 10 * second}}, 10 * second},
		"around the start":   {HostStalls{{9 * second, 13 * second}}, 7 * second},
		"within the limit":   {HostStalls{{12 * second, 19 * second}}, second},
		"after the limit":    {HostStalls{{13 * second, 19 * second}}, 10 * second},
		"a sequence":         {HostStalls{{11 * second, 14 * second}, {15 * second, 16 * second}, {19 * second, 20 * second}}, 4 * second},
		"beyond the arrival": {HostStalls{{11 * second, 30 * second}}, 0},
	} {
		require.Equal(t, test.expected, test.stalls.MeasureDelay(10*second, 20*second, 2*second), name)
	}
}

func TestHostStallExcusesOnlySlowness(t *testing.T) {
	for _, test := range []struct {
		promise, name string
		expected      Status
	}{
		{"convergence", "late", StatusHolds},
		{"convergence", "never", StatusViolated},
		{"reads_available", "late proof", StatusHolds},
		{"proofs_valid", "false absence", StatusViolated},
		{"scans_exact", "missing key", StatusViolated},
		{"commits_unaffected", "failed", StatusViolated},
	} {
		s := newSample()
		invalidHistories[test.promise][test.name](s)
		s.HostStalls = HostStalls{{0, 500 * millisecond}}
		require.Equal(t, test.expected, getStatus(Validate(s.History), test.promise), "%s: %s", test.promise, test.name)
	}
}

func TestLateReadIsNoWrongAnswer(t *testing.T) {
	for name, corrupt := range invalidHistories["reads_available"] {
		s := newSample()
		corrupt(s)
		report := Validate(s.History)
		for _, promise := range []string{"proofs_valid", "scans_exact", "diffs_exact"} {
			require.NotEqual(t, StatusViolated, getStatus(report, promise), "%s: %s", name, promise)
		}
	}
}

func TestGapBetweenTwoUpdatesIsAStall(t *testing.T) {
	r := newRun(Options{})
	r.startTime, r.lastRanAt = r.startTime.Add(-time.Minute), time.Second
	r.updateHostStalls()
	require.Equal(t, HostStalls{{time.Second, r.lastRanAt}}, r.history.HostStalls)
}
