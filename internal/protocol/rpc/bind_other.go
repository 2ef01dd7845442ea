//go:build !linux

package rpc

import "syscall"

// deferPortSelection needs Linux.
func deferPortSelection(syscall.RawConn) {}
