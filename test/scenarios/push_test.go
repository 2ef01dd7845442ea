//go:build cluster

package scenarios

import (
	"testing"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// Each node is killed in turn while it pushes diffs. The followers check every batch against their copies.
func TestScenarioPushingReplicaFails(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 9})
	subscribers := startSubscribers(c)
	load := c.StartLoad("", 64)
	for index := range c.Nodes() {
		c.WaitForMetric(index, "rootdiff_pushes_total", 100)
	}
	for index := range c.Nodes() {
		c.Kill(index)
		load.WaitForWrites(200)
		c.StartNodes(index)
		c.WaitUntilHealthy()
	}
	load.Stop()
	verifyConvergence(subscribers, time.Now())
}
