package client

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	probeTimeout = time.Second
	// A client with more than keptStreamCount streams closes the idle ones. One ListShards or one failover in
	// a large cluster would otherwise leave it with hundreds of connections. The primary streams for writes and
	// pages stay much longer, since after a stall all clients would reopen them at the same moment.
	keptStreamCount        = 16
	idleStreamTicks        = 30
	idlePrimaryStreamTicks = 600
)

var errIdleStream = apierror.New(apierror.Unavailable, "the stream was closed because it was idle")

// lane separates traffic into streams, so that no kind waits behind another.
type lane int

const (
	writeLane lane = iota
	readLane
	pageLane
	// rangeLane carries the pages that long diffs request ahead of time, and those of a gateway's catch-ups.
	rangeLane
	laneCount
)

// node is the client's view of one server. After a stream fails the node is down: it gets no request,
// even if other replicas still name it as their leader, until it answers a probe.
type node struct {
	cluster *cluster
	id      uint32
	address string
	// silenceCount is the number of streams that fell silent since the last response. Each doubles the
	// silence limit, so a node that is slow, or behind a slow link, is not abandoned indefinitely.
	silenceCount atomic.Int32
	// uploadAdvancedAt is the monotonic time at which an unfinished upload of writes last made progress.
	uploadAdvancedAt atomic.Int64
	// pageCount is the number of unanswered page requests.
	pageCount   atomic.Int32
	pageLatency pageLatency

	// mutex guards the fields below.
	mutex     sync.Mutex
	exchanges [laneCount]*exchange
	downError *Error // Not nil while the node is down.
	isProbing bool
	nextProbe time.Duration
	// minTransit is the shortest time that a bulk page has spent outside the node. It applies to the pages that are sent before minTransitExpiresAt.
	minTransit, minTransitExpiresAt time.Duration
	// movedError is set once n has left cluster.nodes, after which no monitor would watch its streams.
	movedError *Error
}

// dropMovedNodes forgets the nodes that the routing table gives another address or omits, such as lost ones that still run, and fails their
// streams. The next request creates each anew. The caller holds no lock.
func (c *cluster) dropMovedNodes() {
	var movedNodes []*node
	c.mutex.Lock()
	for id, node := range c.nodes {
		if address, isKnown := c.routing.Load().findAddress(id); !isKnown || address != node.address {
			delete(c.nodes, id)
			movedNodes = append(movedNodes, node)
		}
	}
	c.mutex.Unlock()
	for _, node := range movedNodes {
		err := apierror.New(apierror.Unavailable, "node %d no longer serves at address %s", node.id, node.address)
		node.mutex.Lock()
		node.movedError = err
		node.mutex.Unlock()
		for _, stream := range node.appendExchanges(nil) {
			stream.fail(err, true)
		}
	}
}

func (n *node) isDown() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.downError != nil
}

// probeIfDown is isDown for a caller that needs n to come up, and has no request for it.
func (n *node) probeIfDown() (isDown bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.downError != nil {
		n.startProbe()
	}
	return n.downError != nil
}

// startProbe does nothing unless a probe is due. It requires the mutex.
func (n *node) startProbe() {
	if !n.isProbing && getMonotonicTime() >= n.nextProbe {
		n.isProbing = true
		go n.runProbe()
	}
}

// getExchange returns the stream of lane, which may still be connecting, or the reason that n is down.
func (n *node) getExchange(lane lane) (*exchange, *Error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.movedError != nil {
		return nil, n.movedError
	}
	if n.downError != nil {
		n.startProbe()
		return nil, n.downError
	}
	if n.exchanges[lane] == nil {
		connection, err := n.cluster.client.getConnection(n.address)
		if err != nil {
			return nil, apierror.Convert(err)
		}
		n.exchanges[lane] = startExchange(n, lane, connection)
	}
	return n.exchanges[lane], nil
}

func (n *node) appendExchanges(streams []*exchange) []*exchange {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, stream := range n.exchanges {
		if stream != nil {
			streams = append(streams, stream)
		}
	}
	return streams
}

// removeExchange forgets a failed stream. A node that refuses the credential is not down.
func (n *node) removeExchange(stream *exchange, err *Error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.exchanges[stream.lane] == stream {
		n.exchanges[stream.lane] = nil
		if !isPermanent(err.Code) {
			n.downError = err
		}
	}
}

// closeIfIdle closes stream if it has had no request for long enough. The node stays up.
func (n *node) closeIfIdle(stream *exchange) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	limit := idleStreamTicks
	if stream.isPrimary {
		limit = idlePrimaryStreamTicks
	}
	if stream.idleTickCount >= limit && stream.err == nil && n.exchanges[stream.lane] == stream {
		stream.err, n.exchanges[stream.lane] = errIdleStream, nil
		stream.cancel()
	}
}

// runProbe waits for gRPC's own redialling, so that no retry delay is added to gRPC's backoff.
// It asks for no placements, because hundreds of probes can succeed at once.
func (n *node) runProbe() {
	cluster, startedAt := n.cluster, getMonotonicTime()
	timeout := cluster.pushes.processDelay.extendTimeout(probeTimeout)
	topology, err := cluster.client.requestTopology(cluster.lifetime, n.address, math.MaxUint64, timeout, grpc.WaitForReady(true))
	switch {
	case err != nil && isCredentialError(err.Code):
		err = nil
	case err != nil:
	case topology.Version > cluster.routing.Load().version:
		cluster.client.refreshTopology()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downError, n.isProbing, n.nextProbe = err, false, startedAt+wait.AddJitter(maxRetryTicks*monitorInterval)
}
