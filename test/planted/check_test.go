//go:build cluster

package planted

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

func buildBinary(t *testing.T, failpoints ...string) string {
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, Build(binary, failpoints))
	return binary
}

func runCheck(t *testing.T, binary, directory string, duration, commitTimeout time.Duration, faults []string) *check.Report {
	report, err := check.Run(t.Context(), check.Options{
		Seed: 1, Duration: duration, Directory: directory, Binary: binary, Faults: faults, CommitTimeout: commitTimeout,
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
	binary := buildBinary(t, failpoint.SmallLimits)
	output, _ := exec.CommandContext(t.Context(), binary, "check", "--faults", "power_loss,flood").CombinedOutput()
	require.Contains(t, string(output), `unknown fault "flood"`, "without --binary the check must find the hooks of its own executable")
	t.Run("failures", func(t *testing.T) {
		t.Parallel()
		faults := []string{"kill", "partition", "cluster_power_loss", "old_disk_election", "empty_disk", "clock_jump", "disk_full"}
		require.True(t, runCheck(t, binary, os.TempDir(), 50*time.Second, 0, faults).Passed)
	})
	t.Run("half-dead nodes", func(t *testing.T) {
		t.Parallel()
		faults := []string{"stutter", "stalled_reads", "stalled_flushes", "stalled_statfs"}
		require.True(t, runCheck(t, binary, os.TempDir(), 65*time.Second, 0, faults).Passed)
	})
	t.Run("overlapping faults", func(t *testing.T) {
		t.Parallel()
		faults := []string{"packet_loss", "failed_sync", "failed_flush", "overlap", "power_loss_in_repair", "power_loss_in_move", "repair_on_low_disks"}
		require.True(t, runCheck(t, binary, os.TempDir(), 80*time.Second, 0, faults).Passed)
	})
}

// TestCheckFindsPlantedBugs needs about 2 cores per bug. The flag -parallel bounds the concurrent bugs.
func TestCheckFindsPlantedBugs(t *testing.T) {
	for name, bug := range Bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			duration, faults := bug.GetSchedule()
			assert.NoError(t, bug.VerifyDetection(runCheck(t, buildBinary(t, name), t.TempDir(), duration, 20*time.Second, faults)))
		})
	}
}
