//go:build cluster

package planted

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/check"
)

// runCheck builds a node binary with patches and checks it.
func runCheck(t *testing.T, directory string, duration time.Duration, faults []string, patches ...Patch) *check.Report {
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, Build(binary, patches...))
	report, err := check.Run(t.Context(), check.Options{
		Seed: 1, Duration: duration, Directory: directory, Binary: binary, Faults: faults,
		NodeCount: 4, ReplicaCount: 3, ShardCount: 8, WriteRate: 2000, Retention: 8 * time.Second,
	})
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	t.Log("\n" + text.String())
	return report
}

// TestPromisesHold keeps the history and the logs of a failed run.
func TestPromisesHold(t *testing.T) {
	faults := []string{"kill", "partition", "cluster_power_loss", "old_disk_election", "empty_disk", "clock_jump"}
	require.True(t, runCheck(t, os.TempDir(), 50*time.Second, faults, SmallLimits...).Passed)
}

// TestCheckFindsPlantedBugs needs about 2 cores per bug. The flag -parallel bounds the concurrent bugs.
func TestCheckFindsPlantedBugs(t *testing.T) {
	for name, bug := range Bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runCheck(t, t.TempDir(), 35*time.Second, bug.Faults, bug.Patches...)
			assert.False(t, report.Passed)
			for _, promise := range bug.Promises {
				index := slices.IndexFunc(report.Verdicts, func(verdict check.Verdict) bool { return verdict.Promise == promise })
				assert.Equal(t, check.StatusViolated, report.Verdicts[index].Status, promise)
				if promise == bug.Promises[0] {
					assert.Regexp(t, bug.ViolationPattern, strings.Join(report.Verdicts[index].Violations, "\n"))
				}
			}
		})
	}
}
