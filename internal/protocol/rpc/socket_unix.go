//go:build unix

package rpc

import "syscall"

// isConnecting reports whether socket is open and has no peer yet.
func isConnecting(socket syscall.RawConn) (hasNoPeer bool) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		_, err := syscall.Getpeername(int(descriptor))
		hasNoPeer = err != nil
	})
	return hasNoPeer
}

// hasUnreadBytes reports whether a read of socket, which must be non-blocking, would return data.
func hasUnreadBytes(socket syscall.RawConn) (hasBytes bool) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only if socket is closed.
		count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		hasBytes = err == nil && count > 0
	})
	return hasBytes
}
