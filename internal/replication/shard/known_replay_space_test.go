package shard

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// lowDisk has 1 MiB free.
type lowDisk struct{ vfs.FS }

func (lowDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30}, nil
}

// The replica has 32 versions of one key, and misses 8 writes. Its new state is far smaller than its old files, which
// a node with a low disk deletes after fetching the state. A replay keeps those files, and adds to them.
func TestReplayOfInsertsLeavesTheDiskReserveToOtherShards(t *testing.T) {
	require.NoError(t, checkReturnBelowReserve(t, []string{"k", "k", "k", "k", "k", "k", "k", "k"}))
	knownbug.ExpectFailure(t, "tnode-3", checkReturnBelowReserve(t, []string{"a", "b", "c", "d", "e", "f", "g", "h"}))
}

// checkReturnBelowReserve returns an error unless a replica that has missed writes to missedKeys fetches only the state.
func checkReturnBelowReserve(t *testing.T, missedKeys []string) error {
	peer, returning := newFixture(t), newFixture(t)
	random, value, sequence := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10), uint64(0)
	putKey := func(key string) {
		_, err := random.Read(value)
		require.NoError(t, err)
		sequence++
		require.Nil(t, peer.execute(newCommand(1, sequence, newPut(key, string(value)))).refusal)
	}
	for range 32 {
		putKey("k")
	}
	peer.flush()
	var snapshot bytes.Buffer
	_, err := peer.replica.WriteSnapshot(&snapshot)
	require.NoError(t, err)
	m := returning.manager
	require.NoError(t, returning.replica.Close())
	require.NoError(t, m.Restore(t.Context(), 0, &snapshot))
	returning.index = peer.index
	defer returning.openAsLeader()
	for _, key := range missedKeys {
		putKey(key)
	}
	peer.flush()

	originalEnvironment := m.config.History
	m.config.History = history.NewEnvironment(history.Config{FS: lowDisk{m.config.FS}, GetWritableBytes: func(vfs.DiskUsage) uint64 { return 0 }})
	defer func() {
		require.NoError(t, m.config.History.Close())
		m.config.History = originalEnvironment
	}()
	m.repairs.config.Logger = slog.New(slog.DiscardHandler)
	ownSource, err := m.openClosedSource(m.getPath(0, ""))
	require.NoError(t, err)
	task := &fetchTask{manager: m, isReturning: true, ownStateBytes: ownSource.EstimateStateBytes()}
	ownSource.Close()
	peerSource := peer.replica.openSource()
	defer peerSource.Close()
	task.fetcher = &historysync.Fetcher{Peers: []historysync.Source{reusableSource{peerSource}}}
	task.reference.Root, task.state, err = peerSource.ReadDurableState()
	require.NoError(t, err)
	require.NoError(t, task.run(t.Context()))

	fetched, err := m.openClosedSource(task.getPath())
	require.NoError(t, err)
	defer fetched.Close()
	if fetched.PartialSince != task.reference.Root.Generation {
		return fmt.Errorf("below the disk reserve, the replica kept its history and added %d writes", len(missedKeys))
	}
	return nil
}

// reusableSource answers queries after Close, like the source of a remote peer.
type reusableSource struct{ historysync.Source }

func (reusableSource) Close() {}
