package cli_test

import (
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
)

// newReplaceableClient returns a client of original, and a function after which its endpoints lead to replacement.
func newReplaceableClient(original, replacement shell) (*client.Client, func()) {
	var target atomic.Value
	target.Store(original.cluster.Endpoints()[0])
	store, err := client.New(client.Config{Endpoints: []string{original.startForwarder(&target), original.startForwarder(&target)}, Timeout: 2 * time.Second})
	require.NoError(original, err)
	original.Cleanup(func() { _ = store.Close() })
	return store, sync.OnceFunc(func() {
		target.Store(replacement.cluster.Endpoints()[0])
		original.cluster.Kill(0)
	})
}

func TestQueuedWritesOfAPrefixDeletionStayOutOfAReplacingCluster(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	original, replacement := s.withEmptyCluster(1), s.withEmptyCluster(1)
	original.runCommand("put", "parcels/1", "1")
	replacement.runCommand("put", "parcels/1", "1")
	store, replaceCluster := newReplaceableClient(original, replacement)
	roots, err := store.ListShards(t.Context())
	require.NoError(t, err)

	run, err := store.BeginOperation(t.Context(), client.OperationOptions{ID: client.NewOperationID(), Start: []client.Cursor{roots[0].Cursor}})
	require.NoError(t, err)
	replaceCluster()
	step := client.StepOptions{Prefixes: [][]byte{[]byte("parcels/")}}
	// The first step may be sent before the client has noticed that its connection is closed. The second cannot be.
	if _, err = run.DeletePrefixStep(t.Context(), step); errors.Is(err, client.ErrOutcomeUnknown) {
		_, err = run.DeletePrefixStep(t.Context(), step)
	}
	require.ErrorIs(t, err, client.ErrUnavailable)
	replacement.runCommand("get", "parcels/1")
}

func TestRestoreStaysOutOfAReplacingCluster(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	source, original, replacement := s.withEmptyCluster(1), s.withEmptyCluster(1), s.withEmptyCluster(1)
	source.runCommand("put", "parcels/1", "1")
	directory := t.TempDir()
	source.runCommand("backup", "create", directory)
	store, replaceCluster := newReplaceableClient(original, replacement)

	_, err := backup.Restore(t.Context(), store, directory, backup.ReadOptions{OnProgress: func(stage string, _ int64, _ float64) {
		if stage == "inspecting" {
			replaceCluster()
		}
	}})
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = replacement.client.Get(t.Context(), []byte("parcels/1"))
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestImportStaysOutOfAReplacingCluster(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	original, replacement := s.withEmptyCluster(1), s.withEmptyCluster(1)
	var target atomic.Value
	target.Store(original.cluster.Endpoints()[0])
	command := original.newCommand("import", "--timeout=2s", "--endpoints", s.startForwarder(&target)+","+s.startForwarder(&target))
	var stderr strings.Builder
	command.Stdin, command.Stderr = nil, &stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	// The second record is written after the acknowledgement of the first, which has the same key.
	for _, value := range []string{"1", "2"} {
		_, err = io.WriteString(input, `{"key":"first","value":"`+value+`"}`+"\n")
		require.NoError(t, err)
		original.waitUntil(func() bool {
			record, err := original.client.Get(t.Context(), []byte("first"))
			return err == nil && string(record.Value) == value
		})
	}
	target.Store(replacement.cluster.Endpoints()[0])
	original.cluster.Kill(0)
	_, err = io.WriteString(input, `{"key":"last","value":"3"}`+"\n")
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.Error(t, command.Wait())
	require.Contains(t, stderr.String(), "import the whole input again")
	_, err = replacement.client.Get(t.Context(), []byte("last"))
	require.ErrorIs(t, err, client.ErrNotFound)
}
