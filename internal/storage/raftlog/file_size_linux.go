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

// isOtherFile reports whether path is known to name another file than handle. It reads no times either.
func isOtherFile(path string, handle vfs.File) bool {
	var named, opened unix.Statx_t
	descriptor := handle.Fd()
	if descriptor == vfs.InvalidFd || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &named) != nil ||
		unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &opened) != nil {
		return false
	}
	return named.Ino != opened.Ino
}
