package cli_test

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestFollowGroupRepeatsLinesInItsReadersBuffer(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	process := s.startWithOutput(writer, "follow", "--group=archive")
	// The reader ends with these lines in its memory.
	for lines := bufio.NewScanner(reader); lines.Scan() && !strings.Contains(lines.Text(), `"caught_up":true`); {
	}
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	successor := s.startStream("follow", "--group=archive")
	successor.readUntil(func(object map[string]any) bool { return object["caught_up"] == true })
	require.Zero(t, successor.stopProcess(syscall.SIGTERM))
	var violation error
	if keyCount := strings.Count(successor.text.String(), `"key"`); keyCount != bulkKeyCount {
		violation = fmt.Errorf("the successor printed %d keys, expected %d", keyCount, bulkKeyCount)
	}
	knownbug.ExpectRace(t, "cli-3", violation)
}

func TestUndoCoversWritesThatAProxyDeliversLate(t *testing.T) {
	s := newBulkShell(t).withCluster(clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1, Proxies: true}))
	process := s.startBulkWrite("import", "bulk.csv", "--if-absent", "--undo-file=undo")
	const proxyDelay = 2 * time.Second
	s.cluster.Network.SetDelay(localcluster.Clients, proxyDelay)
	time.Sleep(500 * time.Millisecond) // The import sends its next write every 50 ms.
	process.stopProcess(os.Kill)
	s.cluster.Network.Heal() // The bytes in the proxy keep their delay.
	s.runCommand("undo", "undo", "--force")
	time.Sleep(proxyDelay)
	require.Zero(t, s.countKeys(""))
}
