// Package fsync makes directory entries durable. A created, renamed or removed entry survives a
// power loss only after its parent directory has been synced.
package fsync

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates path and its missing ancestors durably. It also syncs the entry of the
// deepest existing one, which an interrupted call may have left.
func CreateDirectory(filesystem vfs.FS, path string) error {
	parent := filesystem.PathDir(path)
	if parent == path {
		return nil
	}
	if _, err := filesystem.Stat(path); err != nil {
		if err := CreateDirectory(filesystem, parent); err != nil {
			return err
		}
	}
	if err := filesystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncReadableDirectory(filesystem, parent)
}

// SyncReadableDirectory is SyncDirectory, but does nothing without the read permission that opening path needs.
func SyncReadableDirectory(filesystem vfs.FS, path string) error {
	err := SyncDirectory(filesystem, path)
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
