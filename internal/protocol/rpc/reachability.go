package rpc

import (
	"context"
	"errors"
	"syscall"
)

// IsUnreachable opens and closes a TCP connection to address, and reports whether the network failed to
// carry the handshake. The kernel completes one even for a process that is short of CPU, so this tells a
// partition from a slow peer. The result is false unless the pool's own dialer has connected to address.
func (p *Pool) IsUnreachable(ctx context.Context, address string) bool {
	if p.getSocket(address) == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := p.dial(ctx, address)
	if err == nil {
		_ = socket.Close()
	}
	return errors.Is(err, errConnectTimeout) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}
