//go:build netns && linux

package netns

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func TestScenarioNodeThatWaitsForSpaceStopsCleanly(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1})
	_, followers := c.FindRoles(0)
	full := followers[0]
	disks[full].fill(t, 0)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		c.PutKeys("parcel/", 64, 64<<10)
		log, err := os.ReadFile(c.Nodes()[full].LogPath)
		if err == nil && !strings.Contains(string(log), "waiting for free space") {
			return errors.New("no write waits for space")
		}
		return err
	})
	c.PutKeys("parcel/", 64, 64<<10)
	require.NoError(t, c.Terminate(full))
	require.Zero(t, c.GetExitCode(full), c.Nodes()[full].ReadLogTail())
}
