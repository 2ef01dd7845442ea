//go:build cluster

package localcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

func newClient(t *testing.T, endpoints ...string) *client.Client {
	connection, err := client.New(client.Config{Endpoints: endpoints, Timeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startDev runs "rootdiff dev" and returns once it has written cluster.json.
func startDev(t *testing.T, directory string, arguments ...string) (*exec.Cmd, []localcluster.Node) {
	path := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(path))
	dev := exec.CommandContext(t.Context(), clustertest.GetBinary(t), append([]string{"dev", "--data-dir", directory}, arguments...)...)
	dev.Stderr = os.Stderr
	require.NoError(t, dev.Start())
	var file struct{ Nodes []localcluster.Node }
	require.Eventually(t, func() bool {
		data, err := os.ReadFile(path)
		return err == nil && json.Unmarshal(data, &file) == nil
	}, waitTimeout, 10*time.Millisecond)
	return dev, file.Nodes
}

func isAnswering(t *testing.T, node localcluster.Node) bool {
	_, err := node.Fetch(t.Context(), "/livez")
	return err == nil
}

func TestDevReusesDataAndNodesEndWithIt(t *testing.T) {
	directory := t.TempDir()
	markerArguments := []string{"--marker-dir", t.TempDir()}
	cluster := clustertest.Start(t, localcluster.Config{Directory: directory, ExtraArguments: markerArguments})
	_, err := newClient(t, cluster.Endpoints()...).Put(t.Context(), []byte("parcel/1"), []byte("delivered"))
	require.NoError(t, err)
	require.NoError(t, cluster.Stop())

	dev, nodes := startDev(t, directory, append([]string{"--"}, markerArguments...)...)
	require.Len(t, nodes, 3)
	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGKILL))
	record, err := newClient(t, nodes[1].GRPCAddress).Get(t.Context(), []byte("parcel/1"))
	require.NoError(t, err)
	require.Equal(t, "delivered", string(record.Value))
	require.False(t, isAnswering(t, nodes[0]), "dev must not restart a node")

	restarted := exec.CommandContext(t.Context(), nodes[0].Argv[0], nodes[0].Argv[1:]...)
	require.NoError(t, restarted.Start())
	require.Eventually(t, func() bool { return isAnswering(t, nodes[0]) }, waitTimeout, 10*time.Millisecond)
	require.NoError(t, restarted.Process.Kill())
	_ = restarted.Wait()
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	require.False(t, isAnswering(t, nodes[1]))

	dev, nodes = startDev(t, directory, append([]string{"--"}, markerArguments...)...)
	require.NoError(t, dev.Process.Kill())
	_ = dev.Wait()
	for _, node := range nodes {
		require.Eventually(t, func() bool { return !isAnswering(t, node) }, waitTimeout, 10*time.Millisecond)
	}
}

func TestIsolatedNodeLosesItsLeaderships(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Proxies: true})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	leaders, err := cluster.GetLeaders(ctx, 0)
	require.NoError(t, err)
	isolated := leaders[0]
	cluster.Network.Isolate(isolated)
	require.Eventually(t, func() bool {
		leaders, err := cluster.GetLeaders(ctx, (isolated+1)%3)
		return err == nil && leaders[0] != isolated
	}, waitTimeout, 50*time.Millisecond)
	cluster.Network.Heal()
	added, err := cluster.AddNode()
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilReady(ctx))
	require.NoError(t, cluster.WaitUntilReplicated(ctx))
	require.EqualValues(t, 4, cluster.Nodes()[added].ID)
}

func TestNodeOverItsMemoryLimitIsKilled(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: clustertest.GetBinary(t), Temporary: true, MaxRSSBytes: 1 << 20})
	if err == nil {
		defer func() { require.NoError(t, cluster.Stop()) }()
		require.Eventually(t, func() bool { return cluster.Err() != nil }, waitTimeout, 10*time.Millisecond)
		err = cluster.Err()
	}
	require.ErrorContains(t, err, "limit 1 MiB")
}

func TestDevNodeIDsMatchDirectories(t *testing.T) {
	directory, markerDirectory := t.TempDir(), t.TempDir()
	for _, nodeCount := range []int{6, 9} {
		cluster := clustertest.Start(t, localcluster.Config{
			Directory: directory, NodeCount: nodeCount, ShardCount: 4, JoinInOrder: true, ExtraArguments: []string{"--marker-dir", markerDirectory},
		})
		require.Len(t, cluster.Nodes(), nodeCount)
		for _, node := range cluster.Nodes() {
			require.Equal(t, fmt.Sprint("node", node.ID), filepath.Base(node.DataDirectory))
			require.Contains(t, node.Argv, "--join")
		}
		require.NoError(t, cluster.Stop())
	}
}

func TestClusterWithOneReplicaStartsAfterAReboot(t *testing.T) {
	directory := t.TempDir()
	for run, nodeCount := range []int{1, 1, 3, 3} {
		cluster := clustertest.Start(t, localcluster.Config{
			Directory: directory, NodeCount: nodeCount, ShardCount: 4, ReplicaCount: 1, JoinInOrder: true, ExtraArguments: []string{"--marker-dir", t.TempDir()},
		})
		store := newClient(t, cluster.Endpoints()...)
		_, err := store.Put(t.Context(), fmt.Append(nil, "run/", run), []byte("started"))
		require.NoError(t, err)
		record, err := store.Get(t.Context(), []byte("run/0"))
		require.NoError(t, err)
		require.Equal(t, "started", string(record.Value))
		require.NoError(t, cluster.Stop())
	}
}

func TestNewNodeGetsTheAddressOfARunningNode(t *testing.T) {
	const stoppedCount = 5
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: stoppedCount + 1})
	for index := range stoppedCount {
		cluster.Kill(index)
	}
	added, err := cluster.AddNode()
	require.NoError(t, err)
	require.Contains(t, cluster.Nodes()[added].Argv, cluster.Nodes()[stoppedCount].GRPCAddress)
}
