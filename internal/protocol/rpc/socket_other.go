//go:build !unix

package rpc

import "syscall"

// isConnecting assumes that a dial that has not returned is still connecting.
func isConnecting(syscall.RawConn) bool { return true }

// hasUnreadBytes assumes that socket has been read.
func hasUnreadBytes(syscall.RawConn) bool { return false }
