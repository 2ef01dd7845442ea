package cli_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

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
