//go:build simulation

package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
	"github.com/fourwinds-freight/rootdiff/test/planted"
)

// checkRun describes runs of the workload, faults and validators of package check.
type checkRun struct {
	Options
	cluster         Config
	duration        time.Duration
	faults          []string
	loadDivisor     int
	searchStepLimit int
}

func (r checkRun) runCheck(t *testing.T, assertReport func(*testing.T, *check.Report)) {
	var recording *check.Recording
	r.AfterRun = func(t *testing.T) {
		require.NotNil(t, recording, "the run left no history")
		report, err := recording.Validate()
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, report.WriteText(&text))
		t.Log("\n" + text.String())
		assertReport(t, report)
	}
	RunTest(t, r.Options, func(t *testing.T) {
		r.cluster.Retention = 8 * time.Second
		options := StartCluster(t, r.cluster).GetCheckOptions()
		options.Duration, options.Faults, options.WriteRate = r.duration, r.faults, 100*options.ShardCount
		options.LargeValueBytes, options.LoadDivisor = 4<<10, r.loadDivisor
		options.SearchStepLimit = r.searchStepLimit
		var err error
		recording, err = check.Record(t.Context(), options)
		require.NoError(t, err)
	})
}

func requirePassed(t *testing.T, report *check.Report) { require.True(t, report.Passed) }

// listFaultsOfLightLoad omits the faults that a node notices only under a steady load, and those of sites.
func listFaultsOfLightLoad() []string {
	return slices.DeleteFunc(check.ListFaults(), func(kind string) bool {
		return slices.Contains([]string{"stalled_reads", "stalled_flushes", "no_descriptors", "frozen_disk"}, kind) || slices.Contains(check.ListSiteFaults(), kind)
	})
}

func TestPromisesHold(t *testing.T) {
	for name, run := range map[string]checkRun{
		"full_load": {Options: Options{SeedCount: 2}, duration: time.Minute},
		"light_load": {
			Options: Options{SeedCount: 3}, cluster: Config{ShardCount: 3},
			duration: 150 * time.Second, faults: listFaultsOfLightLoad(), loadDivisor: 8,
		},
		"five_replicas": {
			cluster:  Config{NodeCount: 6, ShardCount: 2, ReplicaCount: 5},
			duration: 2 * time.Minute, faults: listFaultsOfLightLoad(), loadDivisor: 8,
		},
		"crashes": {
			cluster: Config{ShardCount: 3}, duration: 80 * time.Second, loadDivisor: 2,
			faults: []string{"cluster_power_loss", "power_loss_after_kill", "power_loss_in_repair", "power_loss_in_move", "failed_sync"},
		},
		"lost_quorum": {duration: 50 * time.Second, faults: []string{"lost_quorum", "kill"}, loadDivisor: 8},
		"sites": {
			cluster: Config{NodeCount: 8, ShardCount: 3, Sites: strings.Split("aaaabbbb", "")}, duration: 65 * time.Second, loadDivisor: 8,
			faults: append(check.ListSiteFaults(), "cluster_reboot", "empty_disk"),
		},
		"zones": {
			cluster:  Config{NodeCount: 6, Zones: []string{"a", "b", "c"}, RepairGrace: 5 * time.Second},
			duration: 80 * time.Second, faults: []string{"zone_loss_in_move"}, loadDivisor: 8,
		},
	} {
		t.Run(name, func(t *testing.T) { run.runCheck(t, requirePassed) })
	}
}

func TestSimulationFindsPlantedBugs(t *testing.T) {
	for name, bug := range planted.Bugs {
		t.Run(name, func(t *testing.T) {
			// A gap among unsynced frames would show as a damaged log, and stop the shards before a client can see a loss. No
			// verdict here needs the search for a linearization, which can take all its steps on a wrong history.
			run := checkRun{
				Options: Options{Failpoints: []string{name}, AttemptCount: 6}, cluster: Config{AllowsPanics: true, KeepsWriteOrder: true},
				loadDivisor: 2, searchStepLimit: 500_000,
			}
			run.duration, run.faults = bug.GetSchedule()
			run.runCheck(t, func(t *testing.T, report *check.Report) { require.NoError(t, bug.VerifyDetection(report)) })
		})
	}
}
