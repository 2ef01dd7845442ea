// Package clustertest starts local clusters for tests. A test package that uses it declares
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	startTimeout      = 2 * time.Minute
	defaultShardCount = 8
	defaultRSSBytes   = 4 << 30
)

// binaryDirectory exists while Main runs.
var binaryDirectory string

var buildBinary = sync.OnceValues(func() (string, error) {
	path := filepath.Join(binaryDirectory, "rootdiff")
	if output, err := exec.Command("go", "build", "-o", path, "github.com/fourwinds-freight/rootdiff/cmd/rootdiff").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// sharedCluster is the result of StartShared, if it was called.
var sharedCluster *localcluster.Cluster

// StartShared returns a cluster with 8 shards for Example functions, which have no testing.TB. The
// first call starts it and panics on failure, and Main stops it.
var StartShared = sync.OnceValue(func() *localcluster.Cluster {
	binary, err := buildBinary()
	if err != nil {
		panic(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	config := localcluster.Config{Binary: binary, Temporary: true, ShardCount: defaultShardCount, MaxRSSBytes: defaultRSSBytes}
	sharedCluster, err = localcluster.Start(ctx, config)
	if err != nil {
		panic(err)
	}
	return sharedCluster
})

// Main runs the tests, and then stops the shared cluster and deletes the binary.
func Main(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "rootdiff-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
	if sharedCluster != nil {
		if err := errors.Join(sharedCluster.Err(), sharedCluster.Stop()); err != nil {
			panic(err)
		}
	}
}

// GetBinary returns the path of the rootdiff executable, which is built once per test process.
// GOFLAGS=-race builds it with the race detector.
func GetBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call clustertest.Main")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// Start starts a cluster that stops when the test ends. It has 8 shards unless config says
// otherwise, and is temporary unless config names a directory. The test fails if a node crashes,
// unless config.OnExit is set. A failed test prints the end of each node's log.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = GetBinary(t)
	}
	config.Temporary = config.Temporary || config.Directory == ""
	config.ShardCount = cmp.Or(config.ShardCount, defaultShardCount)
	config.MaxRSSBytes = cmp.Or(config.MaxRSSBytes, defaultRSSBytes)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := cluster.Err(); err != nil && config.OnExit == nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, node := range cluster.Nodes() {
				t.Logf("end of the log of node %d:\n%s", node.ID, node.ReadLogTail())
			}
		}
		require.NoError(t, cluster.Stop())
	})
	return cluster
}
