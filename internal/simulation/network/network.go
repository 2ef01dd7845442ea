// Package network simulates TCP between hosts in virtual time, with latencies and the faults of a linkfault.Table.
// It runs no goroutines: a reader waits on a timer until the next segment is due.
package network

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

const (
	meanLatency = 200 * time.Microsecond
	// retransmissionDelay is the minimum retransmission timeout of Linux.
	retransmissionDelay = 200 * time.Millisecond
	// connectTimeout is when the dialer of package rpc abandons a handshake whose packet was lost.
	connectTimeout = 400 * time.Millisecond
	// Operator is the party of a host that no fault of the Table affects.
	Operator = -2
)

// Network is safe for concurrent use.
type Network struct {
	*linkfault.Table

	mutex sync.Mutex // Guards the fields below, and all hosts, listeners and connections.
	// faults is the set of Table that the pipes have been advanced to.
	faults    *linkfault.Faults
	listeners map[string]*listener
	// owners has the host that last listened on each address.
	owners map[string]*Host
	// pipes holds those that may still deliver something.
	pipes           []*pipe
	connectionCount uint32
}

// New returns a network without hosts.
func New() *Network {
	n := &Network{listeners: map[string]*listener{}, owners: map[string]*Host{}}
	n.Table = linkfault.NewTable(func() { n.changeLinks(func() { n.faults = n.GetFaults() }) })
	n.faults = n.GetFaults()
	return n
}

// changeLinks delivers what is due under the old conditions, calls change, and has the blocked segments retransmitted.
func (n *Network) changeLinks(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pipes = slices.DeleteFunc(n.pipes, func(p *pipe) bool { return p.isReaderClosed })
	wasBlocked := make([]bool, len(n.pipes))
	for index, p := range n.pipes {
		p.deliverSegments()
		wasBlocked[index] = p.isBlocked()
	}
	change()
	for index, p := range n.pipes {
		if wasBlocked[index] && !p.isBlocked() && len(p.inFlight) > 0 {
			p.inFlight[0].dueTime = time.Now().Add(rand.N(retransmissionDelay))
			p.scheduleReader()
		}
	}
}

// route is one direction between two hosts. Its methods require the mutex.
type route struct{ from, to *Host }

func (r route) getLink() linkfault.Link {
	if r.from.party == Operator || r.to.party == Operator {
		return linkfault.Link{From: Operator, To: Operator}
	}
	return linkfault.Link{From: r.from.party, To: r.to.party}
}

func (r route) isBlocked() bool {
	return r.from.isPoweredOff || r.to.isPoweredOff || r.from.network.faults.IsBlocked(r.getLink())
}

func (r route) drawLatency() time.Duration {
	return meanLatency/2 + rand.N(meanLatency) + r.from.network.faults.GetDelay(r.getLink())
}

func (r route) drawLoss() bool { return r.from.network.faults.DrawLoss(r.getLink()) }

// Host is a machine that runs one process at a time.
type Host struct {
	network      *Network
	party        int
	isPoweredOff bool
	// sockets holds the open connections and listeners.
	sockets []socket
}

type socket interface {
	// closeSocket requires the mutex.
	closeSocket()
}

// AddHost returns a host that is party in the faults of the Table.
func (n *Network) AddHost(party int) *Host { return &Host{network: n, party: party} }

func (h *Host) removeSocket(closed socket) {
	h.sockets = slices.DeleteFunc(h.sockets, func(candidate socket) bool { return candidate == closed })
}

// CloseSockets does what the kernel does when the process exits.
func (h *Host) CloseSockets() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for len(h.sockets) > 0 {
		h.sockets[0].closeSocket()
	}
}

// CutPower makes the host silent until RestorePower, and drops its sockets. Their peers then get a reset.
func (h *Host) CutPower() {
	h.network.changeLinks(func() {
		h.isPoweredOff = true
		for _, open := range h.sockets {
			if connection, isConnection := open.(*connection); isConnection {
				connection.resetsOnClose = true
			}
		}
	})
	h.CloseSockets()
}

// RestorePower ends CutPower.
func (h *Host) RestorePower() { h.network.changeLinks(func() { h.isPoweredOff = false }) }

func newSocketError(operation string, address net.Addr, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: address, Err: cause}
}

// Dial connects to address. It is refused if no process listens there, and times out if a packet is lost.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n, remote := h.network, net.TCPAddrFromAddrPort(parsed)
	n.mutex.Lock()
	delay, isLost := meanLatency, false
	if owner := n.owners[address]; owner != nil {
		request, response := route{h, owner}, route{owner, h}
		delay = request.drawLatency() + response.drawLatency()
		if isLost = request.isBlocked() || response.isBlocked() || request.drawLoss() || response.drawLoss(); isLost {
			delay = connectTimeout
		}
	}
	n.mutex.Unlock()
	if !wait.Sleep(ctx, delay) {
		return nil, newSocketError("dial", remote, ctx.Err())
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.listeners[address]
	switch {
	case isLost || n.owners[address] != nil && n.owners[address].isPoweredOff:
		return nil, newSocketError("dial", remote, fmt.Errorf("no TCP handshake within %s", connectTimeout))
	case target == nil:
		return nil, newSocketError("dial", remote, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	n.connectionCount++
	const firstPort, portCount = 32768, 16384
	local := &net.TCPAddr{IP: net.IPv4(127, 1, byte(n.connectionCount/portCount), 1), Port: firstPort + int(n.connectionCount%portCount)}
	outbound, inbound := newPipe(route{h, target.host}), newPipe(route{target.host, h})
	n.pipes = append(n.pipes, outbound, inbound)
	target.backlog = append(target.backlog, newConnection(inbound, outbound, remote, local))
	target.changed.Broadcast()
	return newConnection(outbound, inbound, local, remote), nil
}

// Listen opens a listener on address, which is IP:PORT.
func (h *Host) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := &listener{host: h, address: net.TCPAddrFromAddrPort(parsed), changed: sync.NewCond(&n.mutex)}
	if n.listeners[address] != nil {
		return nil, newSocketError("listen", l.address, os.NewSyscallError("bind", syscall.EADDRINUSE))
	}
	n.listeners[address], n.owners[address], h.sockets = l, h, append(h.sockets, l)
	return l, nil
}

// listener completes handshakes also while its process is paused, as the kernel does.
type listener struct {
	host     *Host
	address  *net.TCPAddr
	backlog  []*connection
	isClosed bool
	changed  *sync.Cond
}

func (l *listener) Accept() (net.Conn, error) {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	for len(l.backlog) == 0 && !l.isClosed {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, newSocketError("accept", l.address, net.ErrClosed)
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	l.closeSocket()
	return nil
}

func (l *listener) closeSocket() {
	if l.isClosed {
		return
	}
	for _, pending := range l.backlog {
		pending.resetsOnClose = true
		pending.closeSocket()
	}
	l.isClosed, l.backlog = true, nil
	delete(l.host.network.listeners, l.address.String())
	l.host.removeSocket(l)
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return l.address }
