package linefile

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getPath returns a path that opens file with any access mode, which /dev/fd does not on macOS.
func getPath(file *os.File) (string, error) {
	var path [unix.PathMax]byte
	//nolint:staticcheck // The package has no wrapper for F_GETPATH, which takes a pointer.
	if _, _, errno := unix.Syscall(unix.SYS_FCNTL, file.Fd(), unix.F_GETPATH, uintptr(unsafe.Pointer(&path))); errno != 0 {
		return "", errno
	}
	return unix.ByteSliceToString(path[:]), nil
}
