//go:build cluster

package localcluster_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func newDevConfig(t *testing.T, nodeCount int) localcluster.Config {
	return localcluster.Config{Binary: clustertest.GetBinary(t), Directory: t.TempDir(), NodeCount: nodeCount, JoinInOrder: true,
		ExtraArguments: []string{"--marker-dir", t.TempDir()}, OnExit: func(int, error) {}}
}

func TestStartAfterUnrecordedInitialization(t *testing.T) {
	config := newDevConfig(t, 1)
	require.NoError(t, clustertest.Start(t, config).Stop())
	path := filepath.Join(config.Directory, "layout.json")
	layout, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(layout), `"initialized": true`)
	require.NoError(t, os.WriteFile(path, bytes.Replace(layout, []byte(`"initialized": true`), []byte(`"initialized": false`), 1), 0o600))
	clustertest.Start(t, config)
}

func TestRefusedReplicaCountIsNotStored(t *testing.T) {
	config := newDevConfig(t, 3)
	config.ReplicaCount = 2
	_, err := localcluster.Start(t.Context(), config)
	require.ErrorContains(t, err, "replica count")
	require.NoFileExists(t, filepath.Join(config.Directory, "layout.json"))
}

func TestStartWithoutRemovedNode(t *testing.T) {
	config := newDevConfig(t, 5)
	cluster := clustertest.Start(t, config)
	_, err := newClient(t, cluster.Endpoints()...).Put(t.Context(), []byte("parcel/1"), []byte("delivered"))
	require.NoError(t, err)
	remaining := cluster.Endpoints()[1:4]
	for _, index := range []int{0, 4} {
		output, err := exec.CommandContext(t.Context(), config.Binary, "node", "remove", fmt.Sprint(cluster.Nodes()[index].ID), "--force",
			"--wait", waitTimeout.String(), "--timeout", waitTimeout.String(), "--endpoints", strings.Join(remaining, ",")).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	require.NoError(t, cluster.Stop())

	require.Equal(t, remaining, clustertest.Start(t, config).Endpoints())
	record, err := newClient(t, remaining...).Get(t.Context(), []byte("parcel/1"))
	require.NoError(t, err)
	require.Equal(t, "delivered", string(record.Value))
}
