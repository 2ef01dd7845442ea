package localcluster

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// Clients stands for every caller that is not a node, wherever Network takes a node index.
const Clients = -1

// link is one direction between two parties, whichever of them dialled.
type link struct{ from, to int }

// faults is an immutable set of network faults.
type faults struct {
	blocked      map[link]bool
	isolated     map[int]bool
	delays       map[int]time.Duration
	lossPercents map[int]int
	// replaced is closed when a newer set takes effect.
	replaced chan struct{}
}

func (f *faults) isBlocked(l link) bool {
	return l.from != l.to && (f.blocked[l] || f.isolated[l.from] || f.isolated[l.to])
}

func (f *faults) drawLoss(l link) bool {
	return l.from != l.to && rand.IntN(100) < max(f.lossPercents[l.from], f.lossPercents[l.to])
}

// Network injects faults into the gRPC traffic of a cluster; HTTP traffic is not affected. A blocked
// link is silent: bytes, connects and closes wait, and arrive in order after Heal, as with TCP.
// It is safe for concurrent use.
type Network struct {
	ctx     context.Context // Ends at close.
	cancel  context.CancelFunc
	workers sync.WaitGroup

	updateMutex sync.Mutex // Serializes writers of current.
	current     atomic.Pointer[faults]
}

func newNetwork() *Network {
	n := &Network{}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.current.Store(&faults{blocked: map[link]bool{}, isolated: map[int]bool{}, delays: map[int]time.Duration{}, lossPercents: map[int]int{}, replaced: make(chan struct{})})
	return n
}

func (n *Network) close() {
	n.cancel()
	n.workers.Wait()
}

func (n *Network) updateFaults(change func(*faults)) {
	n.updateMutex.Lock()
	defer n.updateMutex.Unlock()
	previous := n.current.Load()
	next := &faults{maps.Clone(previous.blocked), maps.Clone(previous.isolated), maps.Clone(previous.delays), maps.Clone(previous.lossPercents), make(chan struct{})}
	change(next)
	n.current.Store(next)
	close(previous.replaced)
}

// Isolate cuts the node off from all other nodes and from clients.
func (n *Network) Isolate(index int) {
	n.updateFaults(func(f *faults) { f.isolated[index] = true })
}

// Block stops what senders send to receivers, and leaves the other direction open.
func (n *Network) Block(senders, receivers []int) {
	n.updateFaults(func(f *faults) {
		for _, from := range senders {
			for _, to := range receivers {
				f.blocked[link{from, to}] = true
			}
		}
	})
}

// Partition stops traffic between the two sides in both directions. A party on neither side, such
// as Clients, still reaches both.
func (n *Network) Partition(side, otherSide []int) {
	n.Block(side, otherSide)
	n.Block(otherSide, side)
}

// SetDelay delays everything that the node sends.
func (n *Network) SetDelay(index int, delay time.Duration) {
	n.updateFaults(func(f *faults) { f.delays[index] = delay })
}

// SetLoss imitates the loss of lossPercent of the packets to and from the node, as a program sees it through TCP: the
// connection stalls until a retransmission succeeds. Cluster.LosePackets drops real packets, and needs root.
func (n *Network) SetLoss(index, lossPercent int) {
	n.updateFaults(func(f *faults) { f.lossPercents[index] = lossPercent })
}

// Heal ends every partition, isolation, delay and loss.
func (n *Network) Heal() {
	n.updateFaults(func(f *faults) {
		clear(f.blocked)
		clear(f.isolated)
		clear(f.delays)
		clear(f.lossPercents)
	})
}

// waitUntilOpen returns false if ctx ends while l is blocked.
func (n *Network) waitUntilOpen(ctx context.Context, l link) bool {
	for {
		current := n.current.Load()
		if !current.isBlocked(l) {
			return true
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return false
		}
	}
}

// getSourceAddress returns the address in 127.1.0.0/16 from which the node dials, by which a proxy
// tells who is calling.
func getSourceAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte((index + 1) >> 8), byte(index + 1)})
}

// identifyCaller is the inverse of getSourceAddress.
func identifyCaller(source netip.Addr) int {
	if octets := source.Unmap().As4(); octets[1] == 1 {
		return int(octets[2])<<8 + int(octets[3]) - 1
	}
	return Clients
}
