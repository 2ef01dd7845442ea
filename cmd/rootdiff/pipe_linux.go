package main

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// enlargePipe raises the capacity of output, if it is a pipe, from 64 KiB to what Linux allows by default. The writer
// and the reader then wake each other less often, and work at the same time.
func enlargePipe(output io.Writer) {
	if file, isFile := output.(*os.File); isFile {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, 1<<20) // Any other output works as it is.
	}
}

// countUnreadBytes returns an upper bound of the bytes that a pipe or socket still holds for its reader, and 0 for another file.
func countUnreadBytes(file *os.File, mode os.FileMode) (int, error) {
	var request uint
	switch mode.Type() {
	case os.ModeNamedPipe:
		request = unix.TIOCINQ
	case os.ModeSocket:
		request = unix.SIOCOUTQ
	default:
		return 0, nil
	}
	byteCount, err := unix.IoctlGetUint32(int(file.Fd()), request)
	if err != nil {
		return 0, &os.PathError{Op: "ioctl", Path: file.Name(), Err: err}
	}
	// When the reader exits, a pipe keeps the unread bytes. A socket drops them, and only then has an error.
	events := []unix.PollFd{{Fd: int32(file.Fd())}}
	_, _ = unix.Poll(events, 0) // It is interrupted only if there is no event.
	if events[0].Revents&unix.POLLERR != 0 && (byteCount > 0 || mode.Type() == os.ModeSocket) {
		return 0, &os.PathError{Op: "write", Path: file.Name(), Err: unix.EPIPE}
	}
	return int(byteCount), nil
}
