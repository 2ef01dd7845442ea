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
// snapshot that supersedes the directory without the suffix.
const (
	temporarySuffix = ".tmp"
	restoredSuffix  = ".restored"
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

// Restore implements multiraft.MachineFactory.
func (m *Manager) Restore(shard multiraft.GroupID, snapshot io.Reader) error {
	temporaryPath := m.getPath(shard, temporarySuffix)
	err := m.config.History.Import(temporaryPath, snapshot)
	if err == nil {
		err = idempotency.Import(m.config.FS, temporaryPath, snapshot)
	}
	if err != nil {
		return fmt.Errorf("shard %d: import snapshot: %w", shard, errors.Join(err, m.config.FS.RemoveAll(temporaryPath)))
	}
	if err := m.renameDurably(temporaryPath, m.getPath(shard, restoredSuffix)); err != nil {
		return classifyError(shard, err)
	}
	return classifyError(shard, m.installSnapshot(m.getPath(shard, "")))
}

// Destroy implements multiraft.MachineFactory.
func (m *Manager) Destroy(shard multiraft.GroupID) error {
	if store, _ := m.claimPreloadedStore(shard); store != nil {
		if err := store.Close(); err != nil {
			return classifyError(shard, err)
		}
	}
	temporaryPath := m.getPath(shard, temporarySuffix)
	// A failed Restore can leave a snapshot that would block the next one, or supersede it at a restart.
	for _, suffix := range []string{restoredSuffix, ""} {
		if err := m.config.FS.RemoveAll(temporaryPath); err != nil {
			return classifyError(shard, err)
		}
		if err := m.renameDurably(m.getPath(shard, suffix), temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return classifyError(shard, err)
		}
	}
	return classifyError(shard, m.config.FS.RemoveAll(temporaryPath))
}
