//go:build !race

package frame

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they bypass the scheduler. It would give the processor of a call that lasts 20 µs, as a write
// often does, to another thread. sendto and recvfrom skip the file layer of write and read.

func writeSocket(fileDescriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, fileDescriptor, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func writeSocketPieces(fileDescriptor int, pieces [][]byte) (int, error) {
	vectors := make([]unix.Iovec, 0, 2*maxGatherFrameCount+maxGatherPartCount)
	for _, piece := range pieces {
		vectors = append(vectors, unix.Iovec{Base: unsafe.SliceData(piece)})
		vectors[len(vectors)-1].SetLen(len(piece))
	}
	message := unix.Msghdr{Iov: unsafe.SliceData(vectors)}
	message.SetIovlen(len(vectors))
	for {
		byteCount, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fileDescriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if errno == 0 {
			return int(byteCount), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func readSocket(fileDescriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, fileDescriptor, buffer, unix.MSG_DONTWAIT)
}

func transferBytes(number uintptr, fileDescriptor int, data []byte, flags uintptr) (int, error) {
	for {
		byteCount, _, errno := unix.RawSyscall6(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(byteCount), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
