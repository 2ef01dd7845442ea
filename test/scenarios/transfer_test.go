//go:build cluster

package scenarios

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/planted"
)

// writeRounds overwrites the same keys, with roundBytes per round, and returns the root after each round.
func writeRounds(c *Cluster, roundCount int) (roots []wire.Root) {
	for range roundCount {
		c.PutKeys("parcel/", roundKeyCount, roundBytes/roundKeyCount)
		roots = append(roots, *convertRoot(c.ListRoots()[0]))
	}
	return roots
}

const roundKeyCount, roundBytes = 500, 2 << 20

// buildSmallLimitsBinary returns a node binary that keeps 3 MiB of log for an absent replica, and merges small runs.
func buildSmallLimitsBinary(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, planted.Build(binary, []string{failpoint.SmallLimits}))
	return binary
}

func TestReturningReplicaFetchesOnlyWhatItMissed(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, Binary: buildSmallLimitsBinary(t)})
	roots := writeRounds(c, 20)
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	require.NoError(t, c.Terminate(followers[0]))
	const missedRounds = 5
	roots = append(roots, writeRounds(c, missedRounds)...)
	WaitUntil(t, Timeout, func() error {
		c.PutKeys("clock/", 1, 8)
		if logBytes := c.ReadMetric(leader, "rootdiff_log_bytes"); logBytes > 3*roundBytes {
			return fmt.Errorf("the leader's log still has %.0f bytes", logBytes)
		}
		return nil
	})

	c.StartNodes(followers[0])
	c.WaitForMetric(followers[0], "rootdiff_snapshots_received_total", 1)
	verifyAllHistory(c, roots)
	receivedBytes := c.ReadMetric(followers[0], "rootdiff_history_received_bytes_total")
	t.Logf("missed %d bytes, received %.0f", missedRounds*roundBytes, receivedBytes)
	assert.Positive(t, receivedBytes)
	assert.Less(t, receivedBytes, 1.2*missedRounds*roundBytes)
}

func TestNewReplicaVotesBeforeItHasHistory(t *testing.T) {
	// At this rate the history takes about 8 s.
	c := startParallel(t, localcluster.Config{ShardCount: 1, Binary: buildSmallLimitsBinary(t), ExtraArguments: []string{"--repair-rate", "4MiB"}})
	roots := writeRounds(c, 22)
	c.VerifyReplicas()
	waitForMerges(c)
	_, followers := c.FindRoles(0)
	rebuilt, other := followers[0], followers[1]
	eraseNode(c, rebuilt)
	c.WaitForMetric(rebuilt, "rootdiff_incomplete_replicas", 1)
	c.VerifyReplicas(rebuilt)
	err := c.DiffOnReplica(rebuilt, 0, &roots[0], nil, Contents{})
	require.ErrorIs(t, err, apierror.Unavailable)
	require.ErrorContains(t, err, "still fetching")
	output, err := c.RunCommand(rebuilt, "node", "safe-to-stop", fmt.Sprint(c.Nodes()[other].ID))
	require.Error(t, err, output)

	// It is part of the quorum, and continues its copy after a restart.
	c.Kill(other)
	c.PutKeys("meanwhile/", 100, 64)
	c.StartNodes(other)
	c.Kill(rebuilt)
	c.StartNodes(rebuilt)
	verifyAllHistory(c, roots)
	assert.Zero(t, c.ReadMetric(rebuilt, "rootdiff_snapshots_received_total"))
	assert.Zero(t, c.ReadMetric(rebuilt, "rootdiff_damaged_stores_total"))
}
