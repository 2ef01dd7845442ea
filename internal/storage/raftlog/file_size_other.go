//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// GetSystemFileSize is Config.GetFileSize for vfs.Default.
func GetSystemFileSize(path string) (int64, error) { return getSizeByStat(vfs.Default, path) }

// isOtherFile reports whether path is known to name another file than handle.
func isOtherFile(string, vfs.File) bool { return false }
