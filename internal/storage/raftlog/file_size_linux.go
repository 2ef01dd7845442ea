package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// GetSystemFileSize is Config.GetFileSize for vfs.Default. It does not read the file's times: since Linux 6.13 that makes
// the next write update the inode, which adds over 100 µs to its sync.
func GetSystemFileSize(path string) (int64, error) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_SIZE, &status) != nil {
		return getSizeByStat(vfs.Default, path) // A sandbox may refuse statx.
	}
	return int64(status.Size), nil
}

// getInode returns the inode number of handle, or 0 if it is unknown.
func getInode(handle vfs.File) uint64 {
	var status unix.Statx_t
	if descriptor := handle.Fd(); descriptor == vfs.InvalidFd || unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &status) != nil {
		return 0
	}
	return status.Ino
}

// isOtherFile reports whether path is known to name another file than inode, a result of getInode. It reads no times either.
func isOtherFile(path string, inode uint64) bool {
	var status unix.Statx_t
	return inode != 0 && unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &status) == nil && status.Ino != inode
}
