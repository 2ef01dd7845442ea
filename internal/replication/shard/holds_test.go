package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// heldRoot is a root that a hold covers, followed by one that it does not.
type heldRoot struct {
	*expiryFixture
	root, laterRoot wire.Root
}

func (f *expiryFixture) setHoldTable(period time.Duration, table wire.HoldTable) {
	f.manager.config.GetRetention = func() wire.RetentionPolicy {
		return wire.RetentionPolicy{Period: period, ConfirmedAt: time.Now(), Holds: table}
	}
}

// holdCurrentRoot returns once the retention period of both roots has passed.
func holdCurrentRoot(f *expiryFixture, limit time.Duration) heldRoot {
	f.runLeader(time.Second, 0, true)
	held := heldRoot{expiryFixture: f, root: f.replica.store.GetCurrentRoot()}
	hold := wire.Hold{FromGeneration: held.root.Generation, ToGeneration: held.root.Generation, Limit: limit}
	f.setHoldTable(shortRetention, wire.HoldTable{Version: 7, ByShard: map[uint32][]wire.Hold{f.replica.shard: {hold}}})
	f.runLeader(time.Second, 0, true)
	held.laterRoot = f.replica.store.GetCurrentRoot()
	f.runLeader(time.Second, 0, true)
	f.runLeader(2*shortRetention, 0, false)
	require.ErrorIs(f, held.readDiff(held.laterRoot), history.ErrRootNotRetained)
	require.NoError(f, held.readDiff(held.root))
	return held
}

func (h heldRoot) readDiff(from wire.Root) error {
	_, err := h.replica.store.ReadDiffPage(history.DiffRequest{From: &from, To: h.replica.store.GetCurrentRoot()})
	return err
}

func TestHolds(t *testing.T) {
	runExpiryTest(t, "ends at its limit on an idle shard", func(f *expiryFixture) {
		held := holdCurrentRoot(f, time.Minute)
		f.runLeader(43*time.Second, 0, false)
		require.NoError(f, held.readDiff(held.root))
		f.runLeader(4*time.Second, 0, false)
		require.ErrorIs(f, held.readDiff(held.root), history.ErrRootNotRetained)
	})
	runExpiryTest(t, "ends with a release, but not under an older table", func(f *expiryFixture) {
		held := holdCurrentRoot(f, time.Hour)
		f.setHoldTable(time.Second, wire.HoldTable{Version: 6})
		f.changeLeader(0)
		f.runLeader(shortRetention, 0, true)
		require.NoError(f, held.readDiff(held.root))
		f.setHoldTable(shortRetention, wire.HoldTable{Version: 8})
		f.runLeader(time.Second, 0, false)
		require.ErrorIs(f, held.readDiff(held.root), history.ErrRootNotRetained)
	})
	runExpiryTest(t, "that another replica has applied outlasts the entries before it", func(f *expiryFixture) {
		held := holdCurrentRoot(f, time.Hour)
		ahead := f.replica.GetStoreRetention()
		require.NotEmpty(f, ahead.Holds)
		ahead.Index += 1 << 20
		f.replica.SetStoreRetention(ahead)
		f.setHoldTable(shortRetention, wire.HoldTable{Version: 8})
		f.runLeader(time.Second, 0, true)
		require.Empty(f, f.replica.holdSet.holds)
		require.NoError(f, held.readDiff(held.root))
		f.replica.SetStoreRetention(Retention{Index: ahead.Index + 1, HorizonMs: ahead.HorizonMs})
		require.ErrorIs(f, held.readDiff(held.root), history.ErrRootNotRetained)
	})
	runExpiryTest(t, "is part of the saved state", func(f *expiryFixture) {
		holdCurrentRoot(f, time.Hour)
		decoded, err := decodeState(f.replica.encode())
		require.NoError(f, err)
		require.Equal(f, f.replica.holdSet, decoded.holdSet)
	})
}
