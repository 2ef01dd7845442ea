package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

var heldSlot = wire.SlotID{NameHash: 5, Number: 2}

// setOpenSlots holds the name of heldSlot, and opens that slot on openShards.
func (f *expiryFixture) setOpenSlots(version uint64, openShards ...uint32) {
	slot := wire.OpenSlot{ID: heldSlot}
	for _, shard := range openShards {
		slot.Shards = slot.Shards.AddShard(shard)
	}
	f.setHoldTable(time.Hour, wire.HoldTable{Version: version, NameHashes: []uint64{heldSlot.NameHash}, OpenSlots: []wire.OpenSlot{slot}})
}

func TestSlots(t *testing.T) {
	runExpiryTest(t, "an idle shard serves a held name only to its open slots", func(f *expiryFixture) {
		require.NoError(f, f.replica.CheckSlot(heldSlot))
		f.setOpenSlots(7, f.replica.shard+1)
		f.runLeader(time.Second, 0, false)
		require.ErrorIs(f, f.replica.CheckSlot(heldSlot), apierror.SlotClosed)
		require.NoError(f, f.replica.CheckSlot(wire.SlotID{}))
		require.NoError(f, f.replica.CheckSlot(wire.SlotID{NameHash: 7, Number: 2}))
		f.setOpenSlots(8, f.replica.shard)
		f.runLeader(time.Second, 0, false)
		require.NoError(f, f.replica.CheckSlot(heldSlot))
		require.ErrorIs(f, f.replica.CheckSlot(wire.SlotID{NameHash: heldSlot.NameHash, Number: 4}), apierror.SlotClosed)
	})
	runExpiryTest(t, "a change takes one entry, however slow its commit", func(f *expiryFixture) {
		f.setOpenSlots(7)
		firstIndex := f.index
		f.runLeader(10*time.Second, 3*time.Second, false)
		require.Equal(f, firstIndex+1, f.index)
	})
	runExpiryTest(t, "the reported generation covers every root that the slot could get", func(f *expiryFixture) {
		f.setOpenSlots(7, f.replica.shard)
		f.runLeader(time.Second, 0, true)
		f.setOpenSlots(8)
		var servedGeneration uint64
		for range 20 {
			f.runLeader(stepInterval, 5*stepInterval, true)
			if root := f.replica.store.GetCurrentRoot(); f.replica.CheckSlot(heldSlot) == nil {
				servedGeneration = root.Generation
			}
		}
		version, generation := f.replica.GetSlotVersion()
		require.EqualValues(f, 8, version)
		require.Positive(f, servedGeneration)
		require.GreaterOrEqual(f, generation, servedGeneration)
		require.Less(f, generation, f.replica.store.GetCurrentRoot().Generation)
	})
	runExpiryTest(t, "a closed slot stays closed under an older table and after a restart", func(f *expiryFixture) {
		f.setOpenSlots(8)
		f.runLeader(time.Second, 0, true)
		f.setOpenSlots(7, f.replica.shard)
		f.changeLeader(0)
		f.runLeader(time.Second, 0, true)
		f.runLeader(time.Second, 0, false)
		require.ErrorIs(f, f.replica.CheckSlot(heldSlot), apierror.SlotClosed)
		f.flush()
		require.NoError(f, f.replica.Close())
		f.openAsLeader()
		require.ErrorIs(f, f.replica.CheckSlot(heldSlot), apierror.SlotClosed)
	})
}
