package shard

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/base/diskerror"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A replica's directory is replaced and deleted by renames, so a crash leaves the old state or the new one.
// The directories beside it have these suffixes.
const (
	// temporarySuffix marks garbage.
	temporarySuffix = ".tmp"
	// restoredSuffix marks a complete directory that supersedes the one without a suffix.
	restoredSuffix = ".restored"
	// fetchSuffix marks the state of a snapshot under construction.
	fetchSuffix = ".fetch"
	// repairSuffix marks a replacement with all history under construction. Unless the replica's history is
	// partial, it also records that the replica is damaged.
	repairSuffix = ".repair"
	// copySuffix marks an unfinished copy of a peer's files, which then gets fetchSuffix or repairSuffix.
	copySuffix = ".copy"
	// retiredSuffix marks the parent of the shard's retired stores; see retired.go.
	retiredSuffix = ".retired"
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
			err = errors.Join(err, m.removeGarbage(path))
		} else if livePath, isRestored := strings.CutSuffix(path, restoredSuffix); isRestored {
			err = errors.Join(err, m.installSnapshot(livePath))
		}
	}
	return err
}

// installSnapshot deletes the live directory only if its replacement has all history.
func (m *Manager) installSnapshot(livePath string) error {
	discard := m.retireDirectory
	if m.hasAllHistory(livePath + restoredSuffix) {
		discard = m.removePath
	}
	if err := discard(livePath); err != nil {
		return err
	}
	return m.renameDurably(livePath+restoredSuffix, livePath)
}

func (m *Manager) hasAllHistory(directory string) bool {
	source, err := m.openClosedSource(directory)
	if err != nil {
		return false
	}
	defer source.Close()
	return source.PartialSince == 0
}

func (m *Manager) hasDirectory(shard uint32, suffix string) bool {
	_, err := m.config.FS.Stat(m.getPath(shard, suffix))
	return err == nil
}

// installDirectory makes a complete directory the replica's. It leaves the slot in use, so no source opens meanwhile.
// A failure after the first rename stops the node,
// because only the next start can tell which of the two directories is in effect.
func (m *Manager) installDirectory(shard uint32, suffix string) error {
	slot := m.getSlot(shard)
	slot.markUsed()
	slot.retirementMutex.Lock()
	defer slot.retirementMutex.Unlock()
	if err := m.config.FS.Rename(m.getPath(shard, suffix), m.getPath(shard, restoredSuffix)); err != nil {
		return err
	}
	err := fsync.SyncDirectory(m.config.FS, m.config.Directory)
	if err == nil {
		err = m.installSnapshot(m.getPath(shard, ""))
	}
	if err != nil {
		m.config.OnFatal(fmt.Errorf("shard %d: install directory %s: %w", shard, m.getPath(shard, suffix), err))
	}
	return err
}

func (m *Manager) removeDirectory(shard uint32, suffix string) error {
	return m.removePath(m.getPath(shard, suffix))
}

// removePath deletes a directory atomically, if it exists.
func (m *Manager) removePath(path string) error {
	garbagePath := path + ".deleted" + temporarySuffix
	if err := m.config.FS.RemoveAll(garbagePath); diskerror.IsDataLoss(err) {
		garbagePath = path + "." + rand.Text() + temporarySuffix
	} else if err != nil {
		return err
	}
	if err := m.renameDurably(path, garbagePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return m.removeGarbage(garbagePath)
}

// removeGarbage leaves a directory that cannot be listed, which only a check of the filesystem can free.
func (m *Manager) removeGarbage(path string) error {
	if err := m.config.FS.RemoveAll(path); !diskerror.IsDataLoss(err) {
		return err
	}
	return nil
}

// resetDirectory leaves an empty directory.
func (m *Manager) resetDirectory(shard uint32, suffix string) error {
	if err := m.removeDirectory(shard, suffix); err != nil {
		return err
	}
	return fsync.CreateDirectory(m.config.FS, m.getPath(shard, suffix))
}

// Destroy implements multiraft.MachineFactory.
func (m *Manager) Destroy(shard multiraft.GroupID) error {
	if err := m.removeReplacements(shard); err != nil {
		return err
	}
	return classifyError(shard, m.removeDirectory(shard, ""))
}

// Retire implements multiraft.MachineFactory.
func (m *Manager) Retire(shard multiraft.GroupID) error {
	if err := m.removeReplacements(shard); err != nil {
		return err
	}
	slot := m.getSlot(shard)
	slot.retirementMutex.Lock()
	defer slot.retirementMutex.Unlock()
	return classifyError(shard, m.retireDirectory(m.getPath(shard, "")))
}

// removeReplacements ends all use of the live directory, and deletes the directories that were to replace it.
func (m *Manager) removeReplacements(shard uint32) error {
	m.getSlot(shard).detach()
	if err := m.discardPreloadedStore(shard); err != nil {
		return err
	}
	// A failed Restore can leave a snapshot that would block the next one, or supersede it at a restart.
	for _, suffix := range []string{restoredSuffix, fetchSuffix, repairSuffix, copySuffix} {
		if err := m.removeDirectory(shard, suffix); err != nil {
			return classifyError(shard, err)
		}
	}
	return nil
}
