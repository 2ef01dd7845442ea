package compatibility

import (
	"archive/zip"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func TestFixtures(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, expected := extractFixture(t, path)
			c := startOnNewPorts(t, directory)
			for _, state := range expected.getLastState() {
				for key, value := range state.Contents {
					c.Model.Record(key, []byte(value))
				}
			}
			c.VerifyReplicas()
			verifyDiffs(t, c, expected)
			verifyToken(t, c, expected)
			require.Equal(t, expected.IdempotentResult, sendIdempotentWrite(t, c))
			require.Equal(t, expected.SessionResult, sendSessionWrite(t, c))
			// The repeated writes had no effect, and a new one has.
			c.WriteEveryShard()
			c.VerifyReplicas()
			verifyBackup(t, filepath.Join(directory, backupDirectoryName), expected)
		})
	}
}

func (e *expectations) getLastState() []shardState { return e.States[len(e.States)-1] }

func extractFixture(t *testing.T, path string) (directory string, expected *expectations) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	encoded, err := os.ReadFile(filepath.Join(directory, expectationsFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &expected))
	return directory, expected
}

// startOnNewPorts starts the nodes in directory without sync markers, as after a reboot of all of them.
func startOnNewPorts(t *testing.T, directory string) *scenarios.Cluster {
	reservePort := func() int {
		port, reservation, err := localcluster.ReservePort()
		require.NoError(t, err)
		t.Cleanup(func() { _ = reservation.Close() })
		return port
	}
	var nodes []map[string]int
	for range nodeCount {
		nodes = append(nodes, map[string]int{"grpc_port": reservePort(), "http_port": reservePort()})
	}
	require.NoError(t, atomicfile.WriteJSON(filepath.Join(directory, "layout.json"),
		map[string]any{"version": 1, "shard_count": shardCount, "replica_count": nodeCount, "initialized": true, "nodes": nodes}))
	return scenarios.Start(t, localcluster.Config{Directory: directory, ShardCount: shardCount, ExtraArguments: []string{"--marker-dir", t.TempDir()}})
}

// requireExactDiff requires that the diff leads from before to after, with no other change.
func requireExactDiff(t *testing.T, c *scenarios.Cluster, options client.DiffOptions, before, after map[string]string) {
	t.Helper()
	options.OldValues = true
	actual, changedKeys := maps.Clone(before), map[string]bool{}
	require.NoError(t, c.Client.Diff(t.Context(), options, func(page client.Page) error {
		applyChanges(t, actual, page.Changes)
		for _, change := range page.Changes {
			require.False(t, changedKeys[string(change.Key)], "key %q occurs twice", change.Key)
			changedKeys[string(change.Key)] = true
		}
		return nil
	}), "%+v", options)
	require.Equal(t, after, actual, "%+v", options)
}

func verifyDiffs(t *testing.T, c *scenarios.Cluster, expected *expectations) {
	for shard, current := range c.ListRoots() {
		last := expected.getLastState()[shard]
		require.Equal(t, last.Cursor, current.Cursor)
		for index, states := range expected.States {
			from := states[shard]
			requireExactDiff(t, c, client.DiffOptions{Shard: current.Shard, To: from.Cursor}, map[string]string{}, from.Contents)
			requireExactDiff(t, c, client.DiffOptions{Shard: current.Shard, From: client.NewRootCursor(from.Root)}, from.Contents, last.Contents)
			for _, later := range expected.States[index:] {
				requireExactDiff(t, c, client.DiffOptions{Shard: current.Shard, From: from.Cursor, To: later[shard].Cursor}, from.Contents, later[shard].Contents)
			}
		}
	}
	for _, resumed := range expected.Resumptions {
		t.Run(resumed.Name, func(t *testing.T) {
			requireExactDiff(t, c, client.DiffOptions{From: resumed.Cursor, Prefixes: resumed.Prefixes}, resumed.Before, resumed.After)
		})
	}
}

func verifyToken(t *testing.T, c *scenarios.Cluster, expected *expectations) {
	limited, err := client.New(client.Config{Endpoints: c.Endpoints(), Token: expected.TokenSecret, Timeout: scenarios.Timeout})
	require.NoError(t, err)
	defer limited.Close()
	_, err = limited.Get(t.Context(), []byte(tokenPrefix+"absent"))
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = limited.Get(t.Context(), []byte(sessionKey))
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}

func verifyBackup(t *testing.T, directory string, expected *expectations) {
	_, err := backup.Verify(t.Context(), directory, backup.ReadOptions{})
	require.NoError(t, err)
	restored := scenarios.Start(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount})
	_, err = backup.Restore(t.Context(), restored.Client, directory, backup.ReadOptions{})
	require.NoError(t, err)
	for shard, actual := range restored.ListRoots() {
		require.Equal(t, expected.getLastState()[shard].Root, actual.Root, "shard %d", shard)
	}
}
