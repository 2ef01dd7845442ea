package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

func TestLateLatestRootFailsTheRun(t *testing.T) {
	for detail, workload := range map[string]string{
		"restart_roots_seconds":              "real-size",
		"node_loss_latest_root_seconds":      "real-size",
		"kill_latest_root_seconds":           "failover",
		"stutter_healed_latest_root_seconds": "failover",
		zoneLatestRootDetail:                 "large-cluster",
		"first_doorbells_seconds":            "storm",
	} {
		for seconds, isInTime := range map[float64]bool{2: true, 2.01: false} {
			// The catch-up misses a target, which is no promise.
			details := map[string]float64{detail: seconds, "one_shard_seconds": 100}
			result, err := summarizeMeasurement(&Measurement{Setup: Setup{Workload: workload}, Totals: Totals{Details: details}})
			require.NoError(t, err)
			require.Equal(t, isInTime, result.Passed, "%s is %v", detail, seconds)
			require.True(t, result.Completed)
		}
	}
}

func TestLateDoorbellFailsEveryPhaseWithoutFaultOrOverload(t *testing.T) {
	for spec, isAllowed := range map[phaseSpec]bool{
		{Name: "dropping out"}:                 false,
		{Name: "kill", HasFault: true}:         true,
		{Name: "overload", OverloadRate: 1000}: true,
	} {
		latencies := phaseLatencies{applyByShard: make([]histogram.Histogram, 1)}
		latencies.byClass[classDoorbell].Record(1_500_000, 100)
		phase := &phaseMeasurement{phaseSpec: spec}
		phase.addLatencies(&latencies)
		result, err := summarizeMeasurement(&Measurement{Setup: Setup{Workload: "storm"}, Phases: []*phaseMeasurement{phase}})
		require.NoError(t, err)
		require.Equal(t, isAllowed, result.Passed, spec.Name)
	}
}
