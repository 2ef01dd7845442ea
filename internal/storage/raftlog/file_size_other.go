//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// GetSystemFileSize is Config.GetFileSize for vfs.Default.
func GetSystemFileSize(path string) (int64, error) { return getSizeByStat(vfs.Default, path) }

// getInode returns the inode number of handle, or 0 if it is unknown.
func getInode(vfs.File) uint64 { return 0 }

// isOtherFile reports whether path is known to name another file than inode.
func isOtherFile(string, uint64) bool { return false }
