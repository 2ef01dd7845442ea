package entrylog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// writebackDelay is the age at which a change is durable without a sync.
const writebackDelay = 30 * time.Second

// entry is a name in a directory. The descriptor follows the directory through renames.
type entry struct {
	directory      int
	directoryInode uint64
	name           string
}

// change moved the file with inode from source to target. A creation has no source, and a removal no target.
type change struct {
	sequence       uint64
	time           time.Time
	inode          uint64
	source, target *entry
	// trashPath holds the file that was removed or replaced, if it exists.
	trashPath string
}

// Log performs and records the changes. It is not safe for concurrent use.
type Log struct {
	trashDirectory string
	changes        []change
	sequence       uint64
}

// New returns a log that keeps removed files in trashDirectory, which it empties. That must be on their filesystem.
func New(trashDirectory string) (*Log, error) {
	return &Log{trashDirectory: trashDirectory}, errors.Join(os.RemoveAll(trashDirectory), os.Mkdir(trashDirectory, 0o700))
}

func openEntry(path string) (*entry, error) {
	directory, err := unix.Open(filepath.Dir(path), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: filepath.Dir(path), Err: err}
	}
	var info unix.Stat_t
	err = unix.Fstat(directory, &info)
	return &entry{directory, info.Ino, filepath.Base(path)}, err
}

// getInode returns 0 if the entry does not exist.
func (e *entry) getInode() uint64 {
	var info unix.Stat_t
	if unix.Fstatat(e.directory, e.name, &info, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return 0
	}
	return info.Ino
}

func (c *change) closeEntries() {
	for _, e := range []*entry{c.source, c.target} {
		if e != nil {
			_ = unix.Close(e.directory) // The descriptor is valid.
		}
	}
}

// recordChange calls perform, and records it if it succeeds. sourcePath or targetPath may be empty.
func (l *Log) recordChange(sourcePath, targetPath string, perform func(trashPath string) error) (err error) {
	l.sequence++
	c := change{sequence: l.sequence, time: time.Now(), trashPath: filepath.Join(l.trashDirectory, strconv.FormatUint(l.sequence, 10))}
	if sourcePath != "" {
		c.source, err = openEntry(sourcePath)
	}
	if err == nil && targetPath != "" {
		c.target, err = openEntry(targetPath)
	}
	if err == nil {
		err = perform(c.trashPath)
	}
	if err != nil {
		c.closeEntries()
		return err
	}
	if c.target != nil {
		c.inode = c.target.getInode()
	}
	l.changes = append(l.changes, c)
	return nil
}

// Create calls create, which makes path unless it exists.
func (l *Log) Create(path string, create func() error) error {
	if _, err := os.Lstat(path); err == nil {
		return create()
	}
	return l.recordChange("", path, func(string) error { return create() })
}

// MkdirAll is os.MkdirAll.
func (l *Log) MkdirAll(path string, mode os.FileMode) error {
	if _, err := os.Lstat(filepath.Dir(path)); errors.Is(err, fs.ErrNotExist) {
		if err := l.MkdirAll(filepath.Dir(path), mode); err != nil {
			return err
		}
	}
	return l.Create(path, func() error { return os.MkdirAll(path, mode) })
}

// Rename is os.Rename.
func (l *Log) Rename(oldPath, newPath string) error {
	return l.recordChange(oldPath, newPath, func(trashPath string) error {
		_ = os.Link(newPath, trashPath) // It fails unless a file is replaced.
		return os.Rename(oldPath, newPath)
	})
}

// Remove is os.Remove.
func (l *Log) Remove(path string) error {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return &fs.PathError{Op: "remove", Path: path, Err: unix.ENOTEMPTY}
	}
	return l.recordChange(path, "", func(trashPath string) error { return os.Rename(path, trashPath) })
}

// RemoveAll is os.RemoveAll. Each entry is a change of its own, so a power loss can restore a part of a directory.
func (l *Log) RemoveAll(path string) error {
	entries, _ := os.ReadDir(path) // It fails for a file.
	for _, child := range entries {
		if err := l.RemoveAll(filepath.Join(path, child.Name())); err != nil {
			return err
		}
	}
	if err := l.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetSequence returns the argument for CompleteSync of a sync that starts now.
func (l *Log) GetSequence() uint64 { return l.sequence }

// CompleteSync makes the changes up to sequence in the directory with inode durable, and all that are older than
// writebackDelay. A rename is atomic, so a sync of either of its directories suffices. The caller deletes trashPaths.
func (l *Log) CompleteSync(inode, sequence uint64) (trashPaths []string) {
	isSynced := func(e *entry) bool { return e != nil && e.directoryInode == inode }
	l.changes = slices.DeleteFunc(l.changes, func(c change) bool {
		isDurable := c.sequence <= sequence && (isSynced(c.source) || isSynced(c.target)) || time.Since(c.time) > writebackDelay
		if isDurable {
			c.closeEntries()
			trashPaths = append(trashPaths, c.trashPath)
		}
		return isDurable
	})
	return trashPaths
}

// Undo reverts, newest first, each change that is not durable and that isLost selects, unless a change that stays has
// used its names. It returns their number. The log is not usable afterwards.
func (l *Log) Undo(isLost func() bool) (count int) {
	for _, c := range slices.Backward(l.changes) {
		if isLost() && c.revert() == nil {
			count++
		}
	}
	return count
}

func (c *change) revert() error {
	restoreFromTrash := func(e *entry) error {
		return unix.Renameat2(unix.AT_FDCWD, c.trashPath, e.directory, e.name, unix.RENAME_NOREPLACE)
	}
	switch {
	case c.target == nil:
		return restoreFromTrash(c.source)
	case c.target.getInode() != c.inode:
		return fs.ErrNotExist
	case c.source == nil:
		return unix.Renameat(c.target.directory, c.target.name, unix.AT_FDCWD, c.trashPath)
	}
	err := unix.Renameat2(c.target.directory, c.target.name, c.source.directory, c.source.name, unix.RENAME_NOREPLACE)
	if err == nil {
		_ = restoreFromTrash(c.target) // It fails unless a file was replaced.
	}
	return err
}
