package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// closeAndPreload returns once the store of shard 0 is open again. Shard 1 has none.
func (f *fixture) closeAndPreload() {
	f.flush()
	require.NoError(f, f.replica.Close())
	stop := f.manager.PreloadStores([]uint32{1, 0})
	require.Eventually(f, func() bool { return f.manager.config.History.Stats().StoreCount > 0 }, time.Minute, time.Millisecond)
	stop()
}

func TestReplicaUsesItsPreloadedStore(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "1")))
	f.closeAndPreload()
	f.openAsLeader()
	f.requireValue("k", "1")
	require.Equal(t, 1, f.manager.config.History.Stats().StoreCount)
}

func TestDestroyDiscardsThePreloadedStore(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "1")))
	f.closeAndPreload()
	require.NoError(t, f.manager.Destroy(0))
	require.Zero(t, f.manager.config.History.Stats().StoreCount)
	f.openAsLeader()
	require.Zero(t, f.replica.GetDurableIndex())
}
