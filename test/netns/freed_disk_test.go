//go:build netns && linux

package netns

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func TestScenarioNodesWithFreedDisksTakeLeaderships(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1})
	leader, followers := c.FindRoles(0)
	for _, index := range append(followers, leader) {
		disks[index].fill(t, belowReserveBytes)
		scenarios.WaitUntil(t, scenarios.Timeout, func() error {
			log, err := os.ReadFile(c.Nodes()[index].LogPath)
			if err == nil && !strings.Contains(string(log), "is_full=true") {
				return fmt.Errorf("node %d has not measured its low disk", index)
			}
			return err
		})
	}
	leader, followers = c.FindRoles(0)
	for _, index := range followers {
		disks[index].free(t)
	}
	scenarios.WaitUntil(t, 20*time.Second, func() error {
		if actual, _ := c.FindRoles(0); actual == leader {
			return fmt.Errorf("node %d still leads with a low disk", leader)
		}
		return nil
	})
}
