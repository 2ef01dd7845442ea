package cli_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

// newReplaceableClient returns a client of original, and a function after which its endpoints lead to replacement.
func newReplaceableClient(original, replacement shell) (*client.Client, func()) {
	var target atomic.Value
	target.Store(original.cluster.Endpoints()[0])
	store, err := client.New(client.Config{Endpoints: []string{original.startForwarder(&target), original.startForwarder(&target)}})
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

	err = transfer.NewPrefixDeletion(store, transfer.NewShardCursors(roots), []byte("parcels/")).Visit(t.Context(), func(ctx context.Context, operations []client.Operation) error {
		if len(operations) == 0 {
			return nil
		}
		replaceCluster()
		assert.NoError(t, store.BatchAsync(ctx, operations, nil))
		return store.Flush(ctx)
	})
	require.ErrorContains(t, err, "cluster ID changed")
	replacement.runCommand("get", "parcels/1")
}

func TestRestoreStaysOutOfAReplacingCluster(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	source, original, replacement := s.withEmptyCluster(1), s.withEmptyCluster(1), s.withEmptyCluster(1)
	source.runCommand("put", "parcels/1", "1")
	directory := t.TempDir()
	source.runCommand("backup", "create", directory)
	store, replaceCluster := newReplaceableClient(original, replacement)

	_, err := backup.Restore(t.Context(), store, directory, func(stage string, _ int64, _ float64) {
		if stage == "inspecting" {
			replaceCluster()
		}
	})
	require.ErrorContains(t, err, "cluster ID changed")
	_, err = replacement.client.Get(t.Context(), []byte("parcels/1"))
	require.ErrorIs(t, err, client.ErrNotFound)
}
