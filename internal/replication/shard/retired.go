package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A peer that reports no damage may only not have read its files yet. A store whose replacement lacks history is
// therefore retired and not deleted: it is never written or served again, but remains a source for the repairs of all
// replicas. It is deleted once another copy of all history has been verified: this node's, or else a peer's if the disk is low
// or the shard has left the node.

// divergedMarkerName is an empty file in a store whose last roots are wrong. Such a store is no source.
const divergedMarkerName = "diverged"

func (m *Manager) markIfDiverged(shard uint32) error {
	if !m.getSlot(shard).getStatus().IsDiverged || !m.hasDirectory(shard, "") {
		return nil
	}
	return m.createMarker(m.getPath(shard, ""), divergedMarkerName)
}

// retireDirectory moves a live directory, unless it has no files, into the one with retiredSuffix.
func (m *Manager) retireDirectory(livePath string) error {
	filesystem, parent := m.config.FS, livePath+retiredSuffix
	names, err := filesystem.List(livePath)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return errors.Join(filesystem.RemoveAll(livePath), fsync.SyncDirectory(filesystem, m.config.Directory))
	}
	if err := fsync.CreateDirectory(filesystem, parent); err != nil {
		return err
	}
	retiredNames, err := filesystem.List(parent)
	if err != nil {
		return err
	}
	number := len(retiredNames)
	for slices.Contains(retiredNames, fmt.Sprint(number)) {
		number++
	}
	if err := filesystem.Rename(livePath, filesystem.PathJoin(parent, fmt.Sprint(number))); err != nil {
		return err
	}
	return errors.Join(fsync.SyncDirectory(filesystem, parent), fsync.SyncDirectory(filesystem, m.config.Directory))
}

// openRetiredSources omits the stores that are diverged, empty or unreadable.
func (m *Manager) openRetiredSources(shard uint32) (sources []*historysync.LocalSource) {
	filesystem, parent := m.config.FS, m.getPath(shard, retiredSuffix)
	names, _ := filesystem.List(parent)
	slices.Sort(names)
	for _, name := range names {
		_, err := filesystem.Stat(filesystem.PathJoin(parent, name, divergedMarkerName))
		if !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		source, err := m.openClosedSource(filesystem.PathJoin(parent, name))
		switch {
		case err != nil:
		case len(source.ListFiles()) == 0 || m.mayHaveLostRoots(shard, source):
			source.Close()
		default:
			sources = append(sources, source)
		}
	}
	return sources
}

// releaseRetiredStoresIfComplete runs under the slot's mutex. The live store is newer than the retired ones, and was
// verified while it was written. It must also be current, because a new replica starts empty.
func (m *Manager) releaseRetiredStoresIfComplete(shard uint32, slot *repairSlot) {
	replica := m.GetReplica(shard)
	if slot.hasNoRetiredStores || replica == nil || replica.getHistoryProblem() != "" || replica.GetStatus().ConfirmedAt.IsZero() {
		return
	}
	slot.hasNoRetiredStores = !m.hasDirectory(shard, retiredSuffix) || m.removeDirectory(shard, retiredSuffix) == nil
}

// verifyPeer succeeds if another voter has just read an intact copy of all history, and has reached generation.
func (m *Manager) verifyPeer(ctx context.Context, shard uint32, generation uint64) error {
	group := m.getSlot(shard).getGroup()
	if group == nil {
		return multiraft.ErrClosed
	}
	fetcher := m.newFetcher(shard, group.GetMembers().Voters)
	defer fetcher.Close()
	return fetcher.VerifyPeerFiles(ctx, generation)
}

// releaseDamagedStoreIfDiskLow is the pacer of a rebuild, which must also succeed without space for a second copy.
func (t *fetchTask) releaseDamagedStoreIfDiskLow(ctx context.Context, _ int) error {
	m := t.manager
	if !m.repairs.config.IsDiskLow() || !m.hasDirectory(t.shard, "") {
		return nil
	}
	if err := m.verifyPeer(ctx, t.shard, t.reference.Root.Generation); err != nil {
		return fmt.Errorf("%w, and no peer's copy is verified: %w", errDiskLow, err)
	}
	return m.removeDirectory(t.shard, "")
}

// verifyUnflushedChanges precedes a rebuild, after which the entries since the last flush leave the log. While the
// log has them, a repair can still produce their versions on this node.
func (t *fetchTask) verifyUnflushedChanges(ctx context.Context, group *multiraft.Group) error {
	root, appliedIndex, found := t.manager.findLastFlush(t.shard)
	if !found || group == nil || group.GetStatus().IsDiverged || group.GetFirstLogIndex() > appliedIndex+1 {
		return nil
	}
	if err := t.fetcher.VerifyChanges(ctx, root, t.reference.Root); err != nil {
		return fmt.Errorf("keep the log entries after index %d, since no peer's copy is verified: %w", appliedIndex, err)
	}
	return nil
}

// findLastFlush returns false if the closed store has no readable state to which entries could be applied.
func (m *Manager) findLastFlush(shard uint32) (root wire.Root, appliedIndex uint64, found bool) {
	source, err := m.openClosedSource(m.getPath(shard, ""))
	if err != nil {
		return root, 0, false
	}
	defer source.Close()
	root, data, err := source.ReadDurableState()
	durable, decodeErr := decodeState(data)
	return root, durable.appliedIndex, err == nil && decodeErr == nil
}
