package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

func TestReplicaStaysPartialWithoutItsMarker(t *testing.T) {
	f := newFixture(t)
	root := f.writeFlushedVersions()
	first, filesystem := f.published[0], f.manager.config.FS
	require.NoError(t, f.replica.Close())
	f.fetchPartialState()
	require.NoError(t, filesystem.Remove(filesystem.PathJoin(f.manager.getPath(0, fetchSuffix), getPartialMarkerName(root.Generation))))
	require.NoError(t, f.manager.installDirectory(0, fetchSuffix))
	f.openAsLeader()

	require.Equal(t, root.Generation, f.replica.partialSince)
	require.True(t, f.manager.hasDirectory(0, retiredSuffix))
	_, err := f.replica.store.ReadDiffPage(history.DiffRequest{From: &first, To: root})
	require.ErrorIs(t, err, apierror.Unavailable)
}
