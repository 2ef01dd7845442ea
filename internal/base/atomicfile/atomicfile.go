// Package atomicfile replaces files so that a crash leaves either the old or the new content.
package atomicfile

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteJSON durably replaces path with value.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return Write(path, append(data, '\n'), 0o600)
}

// Write durably replaces path with data.
func Write(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NOFOLLOW, mode)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return Commit(file, path)
}

// Commit makes file durable under the name path. It leaves file open.
func Commit(file *os.File, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// CommitNew is Commit, but fails with fs.ErrExist if path exists.
func CommitNew(file *os.File, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if os.Link(file.Name(), path) == nil {
		return Remove(file.Name())
	}
	// On a file system without hard links, such as FAT, the check and the rename are separate steps.
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return Commit(file, path)
}

// Remove durably removes path.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	// Package fsync is not used, because it would add Pebble to the modules that import this package.
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
