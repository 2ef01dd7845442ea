//go:build simulation

package simulation

import (
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/simulation/disk"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
)

// hasPositiveAlertMetric reports whether a node has a positive value of any metric in the expression of alert.
func hasPositiveAlertMetric(t *testing.T, cluster *Cluster, alert string) bool {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`rootdiff_\w+`).FindAllString(regexp.MustCompile(`alert: `+alert+`\s+expr: .*`).FindString(string(rules)), -1)
	require.NotEmpty(t, names)
	for index := range cluster.ListNodes() {
		metrics, err := cluster.FetchPath(t.Context(), index, "/metrics")
		require.NoError(t, err)
		for _, name := range names {
			if regexp.MustCompile(`(?m)^` + name + `(\{.*\})? [1-9]`).Match(metrics) {
				return true
			}
		}
	}
	return false
}

func TestLostLogRaisesTheDamageAlert(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: 1})
		require.NoError(t, cluster.Terminate(0))
		require.NoError(t, cluster.getNode(0).disk.RemoveAll(disk.DataDirectory+"/log"))
		require.NoError(t, cluster.Restart(0))
		time.Sleep(15 * time.Second)
		log, err := cluster.ReadLog(0)
		require.NoError(t, err)
		require.Contains(t, string(log), "the log is lost")
		var violation error
		if !hasPositiveAlertMetric(t, cluster, "RootdiffReplicaDamaged") {
			violation = errors.New("a node has lost its log, and every counter of the alert is 0")
		}
		knownbug.ExpectFailure(t, "usage-2", violation)
	})
}

func TestFinishedBackupRaisesNoOfflineAlert(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
		require.False(t, hasPositiveAlertMetric(t, cluster, "RootdiffConsumerOffline"))
		_, err := backup.Create(t.Context(), cluster.NewClient(), t.TempDir(), backup.CreateOptions{Name: "nightly"})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		var violation error
		if hasPositiveAlertMetric(t, cluster, "RootdiffConsumerOffline") {
			violation = errors.New("a backup that has succeeded counts as an offline consumer")
		}
		knownbug.ExpectFailure(t, "usage-3", violation)
	})
}
