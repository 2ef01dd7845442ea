package server

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// Release 0.1.0 accepts writes while a twentieth of the disk is free.
func TestUpgradedNodeAcceptsWritesWhereTheFirstReleaseDid(t *testing.T) {
	n := &node{history: history.NewEnvironment(history.Config{FS: vfs.NewMem()})}
	defer n.history.Close()
	store, _, err := n.history.Open("/shard")
	require.NoError(t, err)
	writes := []history.Write{{Key: []byte("key"), Value: make([]byte, 1<<20)}}
	require.NoError(t, store.Prepare(writes))
	store.Stage(&writes[0], 0)
	_, _, err = store.Publish(wire.Position{Epoch: 1, Generation: 1}, 1)
	require.NoError(t, err)
	var violation error
	if n.getWritableBytes(vfs.DiskUsage{TotalBytes: 7 << 20, AvailBytes: 7 << 20 * 15 / 100}) == 0 {
		violation = errors.New("a disk with 15% of free space refuses writes")
	}
	knownbug.ExpectFailure(t, "restore-6", violation)
}
