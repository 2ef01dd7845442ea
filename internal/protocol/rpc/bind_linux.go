package rpc

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortSelection leaves the local port of socket to connect. A port that bind selects is unavailable
// to every unbound socket of the machine until the end of TIME_WAIT.
func deferPortSelection(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) { // After a failure, bind selects the port.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
