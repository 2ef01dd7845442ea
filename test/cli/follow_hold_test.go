package cli_test

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestHoldCoversTheCursorThatThePipesReaderHasStored(t *testing.T) {
	t.Parallel()
	const retention = 5 * time.Second
	s := shell{T: t, directory: t.TempDir()}.withCluster(clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1, Retention: retention}))
	s.runCommand("put", "key", "stored")
	process := s.startStream("follow", "--name=billing")
	storedCursor := process.readUntil(func(object map[string]any) bool { return object["caught_up"] == true })["cursor"].(string)
	s.waitUntil(func() bool {
		list := s.runCommand("consumer", "list")
		return strings.Contains(list, "billing") && !strings.Contains(list, "unknown")
	})
	s.runCommand("consumer", "hold", "billing", "--limit=1h")

	// The reader reads the later batches, and stores none of their cursors.
	for index, startedAt := 0, time.Now(); time.Since(startedAt) < 4*retention; index++ {
		s.runCommand("put", "key", strconv.Itoa(index))
		process.readUntil(func(object map[string]any) bool { return object["cursor"] != nil })
		time.Sleep(retention / 10)
	}
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	s.runCommand("diff", "0", "--from", storedCursor)
}
