package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// writeFlushedVersions returns the root after three versions of one key, each in its own file.
func (f *fixture) writeFlushedVersions() wire.Root {
	for sequence := range uint64(3) {
		f.execute(newCommand(1, sequence+1, newPut("k", fmt.Sprint(sequence))))
		f.flush()
	}
	return f.replica.store.GetCurrentRoot()
}

// replayHistory builds a store with every root up to target from what the node offers to its peers.
func (f *fixture) replayHistory(target wire.Root) error {
	source, err := f.manager.OpenSource(0)
	if err != nil {
		return err
	}
	fetcher := &historysync.Fetcher{Peers: []historysync.Source{source}}
	defer fetcher.Close()
	first, err := fetcher.FindFirstRoot(f.Context())
	if err != nil {
		return err
	}
	require.Zero(f, first.Position)
	require.NoError(f, f.manager.resetDirectory(1, repairSuffix))
	builder, err := historysync.OpenBuilder(f.manager.config.History, f.manager.getPath(1, repairSuffix))
	require.NoError(f, err)
	builder.StartAt(first)
	return errors.Join(builder.Advance(f.Context(), fetcher, target), builder.Close())
}

// fetchPartialState leaves the closed replica's last state, without history, in the directory with fetchSuffix.
func (f *fixture) fetchPartialState() {
	source, err := f.manager.openClosedSource(f.manager.getPath(0, ""))
	require.NoError(f, err)
	defer source.Close()
	root, state, err := source.ReadDurableState()
	require.NoError(f, err)
	f.manager.repairs.config.Logger = slog.New(slog.DiscardHandler)
	task := &fetchTask{
		manager: f.manager, reference: snapshotReference{Root: root}, state: state, isRebuild: true,
		fetcher: &historysync.Fetcher{Peers: []historysync.Source{source}},
	}
	require.NoError(f, task.run(f.Context()))
}

func TestPartialReplacementKeepsTheOldStoreAsASource(t *testing.T) {
	for name, install := range map[string]func(*Manager) error{
		"uninterrupted": func(m *Manager) error { return m.installDirectory(0, fetchSuffix) },
		"crash before the retirement": func(m *Manager) error {
			return errors.Join(m.renameDurably(m.getPath(0, fetchSuffix), m.getPath(0, restoredSuffix)), m.prepareDirectory())
		},
		"crash after the retirement": func(m *Manager) error {
			return errors.Join(m.renameDurably(m.getPath(0, fetchSuffix), m.getPath(0, restoredSuffix)), m.retireDirectory(m.getPath(0, "")), m.prepareDirectory())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			root := f.writeFlushedVersions()
			require.NoError(t, f.replica.Close())
			f.fetchPartialState()
			require.NoError(t, install(f.manager))
			f.openAsLeader()
			require.NotZero(t, f.replica.partialSince)
			f.manager.releaseRetiredStoresIfComplete(0, f.manager.getSlot(0))
			require.NoError(t, f.replayHistory(root))
		})
	}
}

func TestRetiredStoreIsDeletedOnceItsReplacementIsComplete(t *testing.T) {
	f, source := newFixture(t), newFixture(t)
	root := f.writeFlushedVersions()
	require.Equal(t, root, source.writeFlushedVersions())
	var snapshot bytes.Buffer
	_, err := source.replica.WriteSnapshot(&snapshot)
	require.NoError(t, errors.Join(err, f.replica.Close(), f.manager.Retire(0)))
	require.NoError(t, f.replayHistory(root))

	f.openAsLeader()
	require.NoError(t, f.replica.Close())
	f.restoreFrom(source, &snapshot)
	f.openAsLeader()
	f.manager.releaseRetiredStoresIfComplete(0, f.manager.getSlot(0))
	require.False(t, f.manager.hasDirectory(0, retiredSuffix))
	require.NoError(t, f.replayHistory(root))
}

func TestDivergedStoreIsNoSource(t *testing.T) {
	f := newFixture(t)
	root := f.writeFlushedVersions()
	require.NoError(t, errors.Join(f.replica.Close(), f.manager.createMarker(f.manager.getPath(0, ""), divergedMarkerName), f.manager.Retire(0)))
	require.ErrorContains(t, f.replayHistory(root), "no readable store")
}

func TestPeerVerificationReadsEveryFile(t *testing.T) {
	f := newFixture(t)
	verifyPeer := func(ctx context.Context, generation uint64) error {
		fetcher := &historysync.Fetcher{Peers: []historysync.Source{f.replica.openSource()}}
		defer fetcher.Close()
		return fetcher.VerifyPeerFiles(ctx, generation)
	}
	require.ErrorIs(t, verifyPeer(t.Context(), 0), historysync.ErrNoIntactPeer)
	root := f.writeFlushedVersions()
	require.NoError(t, verifyPeer(t.Context(), root.Generation))
	require.ErrorIs(t, verifyPeer(t.Context(), root.Generation+1), historysync.ErrNoIntactPeer)

	source, filesystem := f.replica.openSource(), f.manager.config.FS
	defer source.Close()
	require.NoError(t, filesystem.Remove(filesystem.PathJoin(f.manager.getPath(0, ""), source.ListFiles()[0].Name)))
	require.ErrorContains(t, verifyPeer(t.Context(), root.Generation), "verify file")
	require.ErrorIs(t, f.replica.store.GetDamage(), history.ErrCorrupt)
}

func TestRestoreDiscardsAPreloadedStore(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	source.writeFlushedVersions()
	target.execute(newCommand(1, 1, newPut("k", "old")))
	target.flush()
	var snapshot bytes.Buffer
	index, err := source.replica.WriteSnapshot(&snapshot)
	require.NoError(t, errors.Join(err, target.replica.Close()))
	store, state, err := target.manager.config.History.Open(target.manager.getPath(0, ""))
	require.NoError(t, err)
	target.manager.preloads.Store(uint32(0), &preload{store: store, state: state})

	target.restoreFrom(source, &snapshot)
	target.replica, err = target.manager.openReplica(0, target)
	require.NoError(t, err)
	require.Equal(t, index, target.replica.GetDurableIndex())
}
