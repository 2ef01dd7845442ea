//go:build !linux

package rpc

import "net"

// limitRetransmissionBackoff needs Linux.
func limitRetransmissionBackoff(net.Conn) {}
