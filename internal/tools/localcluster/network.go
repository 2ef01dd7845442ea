package localcluster

import (
	"context"
	"net/netip"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

// Clients stands for every caller that is not a node, wherever Network takes a node index.
const Clients = linkfault.Clients

// Network injects faults into the gRPC traffic of a cluster; HTTP traffic is not affected. A blocked
// link is silent: bytes, connects and closes wait, and arrive in order after Heal, as with TCP.
// It is safe for concurrent use.
type Network struct {
	*linkfault.Table
	ctx     context.Context // Ends at close.
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

func newNetwork() *Network {
	n := &Network{Table: linkfault.NewTable(func() {})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

func (n *Network) close() {
	n.cancel()
	n.workers.Wait()
}

// waitUntilOpen returns false if ctx ends while l is blocked.
func (n *Network) waitUntilOpen(ctx context.Context, l linkfault.Link) bool {
	for {
		current := n.GetFaults()
		if !current.IsBlocked(l) {
			return true
		}
		select {
		case <-current.Replaced:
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
