package shard

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
)

// A replica's directory is replaced and deleted by renames, so a crash leaves the old state or the
// new one. A directory with temporarySuffix is garbage; one with restoredSuffix is a complete
// snapshot that supersedes the directory without the suffix. One with repairSuffix is a replacement
// under construction, and records that the directory without the suffix is damaged.
const (
	temporarySuffix = ".tmp"
	restoredSuffix  = ".restored"
	repairSuffix    = ".repair"
)

func (m *Manager) getPath(shard uint32, suffix string) string {
	return m.config.FS.PathJoin(m.config.Directory, fmt.Sprintf("%04d%s", shard, suffix))
}

func (m *Manager) renameDurably(oldPath, newPath string) error {
	if err := m.config.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return fsync.SyncDirectory(m.config.FS, m.config.Directory)
}

// prepareDirectory creates the parent directory and finishes what a crash interrupted.
func (m *Manager) prepareDirectory() error {
	filesystem, parent := m.config.FS, m.config.Directory
	if err := fsync.CreateDirectory(filesystem, parent); err != nil {
		return err
	}
	names, err := filesystem.List(parent)
	for _, name := range names {
		if path := filesystem.PathJoin(parent, name); strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, filesystem.RemoveAll(path))
		} else if livePath, isRestored := strings.CutSuffix(path, restoredSuffix); isRestored {
			err = errors.Join(err, m.installSnapshot(livePath))
		}
	}
	return err
}

func (m *Manager) installSnapshot(livePath string) error {
	if err := m.config.FS.RemoveAll(livePath); err != nil {
		return err
	}
	return m.renameDurably(livePath+restoredSuffix, livePath)
}

func (m *Manager) hasDirectory(shard uint32, suffix string) bool {
	_, err := m.config.FS.Stat(m.getPath(shard, suffix))
	return err == nil
}

// installDirectory makes a complete directory the replica's.
func (m *Manager) installDirectory(shard uint32, suffix string) error {
	if err := m.renameDurably(m.getPath(shard, suffix), m.getPath(shard, restoredSuffix)); err != nil {
		return err
	}
	return m.installSnapshot(m.getPath(shard, ""))
}

// removeDirectory deletes a directory atomically, if it exists.
func (m *Manager) removeDirectory(shard uint32, suffix string) error {
	garbagePath := m.getPath(shard, suffix+temporarySuffix)
	if err := m.config.FS.RemoveAll(garbagePath); err != nil {
		return err
	}
	if err := m.renameDurably(m.getPath(shard, suffix), garbagePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return m.config.FS.RemoveAll(garbagePath)
}

// Restore implements multiraft.MachineFactory.
func (m *Manager) Restore(shard multiraft.GroupID, snapshot io.Reader) error {
	m.getSlot(shard).detach()
	temporaryPath := m.getPath(shard, temporarySuffix)
	err := m.config.History.Import(temporaryPath, snapshot)
	if err == nil {
		err = idempotency.Import(m.config.FS, temporaryPath, snapshot)
	}
	if err != nil {
		return fmt.Errorf("shard %d: import snapshot: %w", shard, errors.Join(err, m.config.FS.RemoveAll(temporaryPath)))
	}
	if err := m.installDirectory(shard, temporarySuffix); err != nil {
		return classifyError(shard, err)
	}
	return classifyError(shard, m.removeDirectory(shard, repairSuffix))
}

// Destroy implements multiraft.MachineFactory.
func (m *Manager) Destroy(shard multiraft.GroupID) error {
	m.getSlot(shard).detach()
	if store, _ := m.claimPreloadedStore(shard); store != nil {
		if err := store.Close(); err != nil {
			return classifyError(shard, err)
		}
	}
	// A failed Restore can leave a snapshot that would block the next one, or supersede it at a restart.
	for _, suffix := range []string{restoredSuffix, repairSuffix, ""} {
		if err := m.removeDirectory(shard, suffix); err != nil {
			return classifyError(shard, err)
		}
	}
	return nil
}
