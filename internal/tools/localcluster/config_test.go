package localcluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
)

func TestStartReportsPortConflict(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	directory := t.TempDir()
	_, err = Start(t.Context(), Config{Directory: directory, BasePort: port})
	require.ErrorContains(t, err, fmt.Sprintf("port %d is not available", port))
	require.NoFileExists(t, filepath.Join(directory, layoutFileName), "a failed start must not fix the ports")
}

func TestStartReportsCrashAndDeletesTemporaryFiles(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "crash")
	require.NoError(t, os.WriteFile(binary, []byte("#!/bin/sh\necho disk is read-only\nexit 7\n"), 0o700))
	directory := t.TempDir()
	_, err := Start(t.Context(), Config{Binary: binary, Directory: directory, Temporary: true})
	require.ErrorContains(t, err, "exit status 7")
	require.ErrorContains(t, err, "disk is read-only")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestStoredLayoutRefusesOtherSettings(t *testing.T) {
	directory := t.TempDir()
	stored := layout{Version: layoutVersion, ShardCount: 8, ReplicaCount: 1, Nodes: []nodePorts{{GRPC: 7400}, {GRPC: 7402}}}
	require.NoError(t, atomicfile.WriteJSON(filepath.Join(directory, layoutFileName), stored))
	actual, nodeCount, err := loadLayout(Config{Directory: directory})
	require.NoError(t, err)
	require.Equal(t, stored, actual)
	require.Equal(t, 2, nodeCount)
	for expected, config := range map[string]Config{
		"shard count 8, requested 9":     {ShardCount: 9},
		"node count 2, requested 1":      {NodeCount: 1},
		"base port 7400, requested 8000": {BasePort: 8000},
	} {
		config.Directory = directory
		_, _, err := loadLayout(config)
		require.ErrorContains(t, err, expected)
	}
}
