//go:build cluster

package scenarios

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestZoneIsLostDuringAMoveInsideIt(t *testing.T) {
	// At this rate the history takes about 8 s.
	c := startParallel(t, localcluster.Config{
		NodeCount: 6, ShardCount: 1, Zones: []string{"a", "b", "c"}, Binary: buildSmallLimitsBinary(t), ExtraArguments: []string{"--repair-rate", "4MiB"},
	})
	roots := writeRounds(c, 22)
	replicaIDs := c.GetStatus(0).Shards[0].NodeIds
	source, survivors := c.FindNodeIndex(replicaIDs[0]), []int{c.FindNodeIndex(replicaIDs[1]), c.FindNodeIndex(replicaIDs[2])}
	output, err := c.RunCommand(source, "node", "drain", fmt.Sprint(replicaIDs[0]))
	require.NoError(t, err, output)
	WaitUntil(t, Timeout, func() error {
		problems := c.GetStatus(survivors[0]).Shards[0].Problems
		if !slices.ContainsFunc(problems, func(problem string) bool { return strings.Contains(problem, "fetching the history") }) {
			return fmt.Errorf("expected a replica that fetches its history, actual problems %q", problems)
		}
		return nil
	})
	for index := range c.Nodes() {
		require.Zero(t, c.ReadMetric(index, "rootdiff_replicas_without_quorum"), "node %d", index)
	}
	// A leader has time to promote the target meanwhile.
	roots = append(roots, writeRounds(c, 2)...)

	var lost []int
	for index, node := range c.Nodes() {
		if node.Zone == c.Nodes()[source].Zone {
			lost = append(lost, index)
			c.Kill(index)
			require.NoError(t, os.RemoveAll(node.DataDirectory))
		}
	}
	c.PutKeys("meanwhile/", 100, 64)
	for _, index := range survivors {
		c.VerifyHistory(index, 0, roots)
	}
	output, err = c.RunCommand(survivors[0], "cluster", "set", "--repair-grace", "20m")
	require.NoError(t, err, output)

	c.StartNodes(lost...)
	// The shard may first return to its source, and be healthy before the drain moves it again.
	output, err = c.RunCommand(survivors[0], "node", "drain", fmt.Sprint(replicaIDs[0]), "--wait", Timeout.String())
	require.NoError(t, err, output)
	c.WaitUntilHealthy()
	for _, id := range c.GetStatus(survivors[0]).Shards[0].CaughtUpNodeIds {
		c.VerifyHistory(c.FindNodeIndex(id), 0, roots)
	}
}
