package rpc

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// A dial cannot tell a partition from a long round trip. It fails after connectTimeout, but one such handshake
// per route continues, and a later dial takes its connection.
const (
	lateHandshakeTimeout = 5 * time.Second
	// lateConnectionLifetime covers a caller's backoff, and the dial of another address of the same host.
	lateConnectionLifetime = 750 * time.Millisecond
)

type route struct{ source, address string }

// lateHandshakes maps a route to a *handshake. All dialers share it, so that a partition does not double the
// sockets of a process with thousands of clients.
var lateHandshakes sync.Map

// handshake is a TCP connection attempt that can outlive its dial. cancel closes its connection unless that
// was received from result or lateConnection.
type handshake struct {
	ctx            context.Context
	cancel         context.CancelFunc
	result         chan handshakeResult
	overdue        chan struct{}
	lateConnection chan net.Conn
}

type handshakeResult struct {
	connection net.Conn
	err        error
}

// startHandshake signals overdue if the kernel has not completed the handshake after connectTimeout. A plain
// timeout would also discard connections that a busy process has yet to notice, and the redialling would
// keep it busy.
func startHandshake(source net.IP, address string) *handshake {
	h := &handshake{result: make(chan handshakeResult), overdue: make(chan struct{}, 1), lateConnection: make(chan net.Conn)}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		if source != nil {
			deferPortSelection(socket)
		}
		time.AfterFunc(connectTimeout, func() {
			if isConnecting(socket) {
				wait.Notify(h.overdue)
			}
		})
		return nil
	}}
	if source != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: source}
	}
	go func() {
		connection, err := dialer.DialContext(h.ctx, "tcp", address)
		limitRetransmissionBackoff(connection)
		select {
		case h.result <- handshakeResult{connection, err}:
		case <-h.ctx.Done():
			if err == nil {
				_ = connection.Close()
			}
		}
	}()
	return h
}

// offerLateConnection continues an overdue handshake, unless another one of key continues already.
func (h *handshake) offerLateConnection(key route) {
	defer h.cancel()
	if _, exists := lateHandshakes.LoadOrStore(key, h); exists {
		return
	}
	defer lateHandshakes.Delete(key)
	timeout := time.AfterFunc(lateHandshakeTimeout, h.cancel)
	defer timeout.Stop()
	select {
	case <-h.ctx.Done():
	case result := <-h.result:
		if result.err != nil {
			return
		}
		timeout.Reset(lateConnectionLifetime)
		select {
		case h.lateConnection <- result.connection:
		case <-h.ctx.Done():
			_ = result.connection.Close()
		}
	}
}

func dialIPAddress(ctx context.Context, source net.IP, address string) (net.Conn, error) {
	key := route{string(source), address}
	earlier := &handshake{cancel: func() {}}
	if found, exists := lateHandshakes.Load(key); exists {
		earlier = found.(*handshake)
	}
	current := startHandshake(source, address)
	var result handshakeResult
	select {
	case <-current.overdue:
		go current.offerLateConnection(key)
		return nil, fmt.Errorf("dial tcp %s: %w", address, errConnectTimeout)
	case result = <-current.result:
		earlier.cancel()
	case result.connection = <-earlier.lateConnection:
	case <-ctx.Done():
		result.err = fmt.Errorf("dial tcp %s: %w", address, ctx.Err())
	}
	current.cancel()
	return result.connection, result.err
}
