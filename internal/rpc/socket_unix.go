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
